//! The `zonemeta-bench` command.

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use zonemeta_bench::arguments::Command;
use zonemeta_bench::{capacity, merge, run};

#[global_allocator]
// SAFETY: This is the global allocator.
static ALLOCATOR: zonemeta_memory::CachingAllocator<mimalloc::MiMalloc> =
    unsafe { zonemeta_memory::CachingAllocator::new(mimalloc::MiMalloc) };

fn main() -> ExitCode {
    match execute_command(Command::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// Returns whether every run completed with correct answers.
fn execute_command(command: Command) -> Result<bool> {
    // Every client opens one socket per node.
    let file_limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: file_limit.maximum, ..file_limit })?;
    match command {
        Command::Run(arguments) => {
            let plan = arguments.build_plan()?;
            let report =
                run::run_on_testbed(&plan, &arguments.cluster, zonemeta_testbed::enter_namespaces()?)?;
            Ok(report.is_successful())
        }
        Command::Capacity(arguments) => {
            capacity::measure_capacity(&arguments, zonemeta_testbed::enter_namespaces()?)
        }
        Command::Load(arguments) => Ok(run::run_on_existing_cluster(&arguments)?.is_successful()),
        Command::Merge(arguments) => Ok(merge::merge_processes(&arguments)?.is_successful()),
        Command::Check { directory } => {
            let report = run::check_history(&directory)?;
            report.violations.iter().for_each(|violation| println!("{violation}"));
            println!("{} violations", report.violation_count);
            Ok(report.violation_count == 0)
        }
    }
}
