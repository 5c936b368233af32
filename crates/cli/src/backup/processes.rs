//! The options with which several processes divide one job.

use zonemeta_protocol::limits::validate_range;
use zonemeta_protocol::{Error, MAX_PARTITION_COUNT};

#[derive(Clone, Copy, clap::Args)]
pub struct ProcessArguments {
    /// The number of processes that share the work
    #[arg(long, value_name = "N", default_value_t = 1, requires = "process_index")]
    pub process_count: usize,
    /// The number of this process, from 0
    #[arg(long, value_name = "I", default_value_t = 0, requires = "process_count")]
    pub process_index: usize,
    /// The number of partitions that this process reads at once
    #[arg(long, value_name = "COUNT", default_value_t = 16)]
    pub concurrency: usize,
}

impl ProcessArguments {
    pub fn validate(&self) -> Result<(), Error> {
        validate_range("--process-count", self.process_count, 1, MAX_PARTITION_COUNT)?;
        validate_range("--process-index", self.process_index, 0, self.process_count - 1)?;
        validate_range("--concurrency", self.concurrency, 1, 1024)
    }

    pub fn owns_index(&self, index: usize) -> bool {
        index % self.process_count == self.process_index
    }
}
