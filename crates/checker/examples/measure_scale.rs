//! Measures the checker on a valid synthetic history of 30 million events and 8 million keys.
//!
//! ```text
//! measure_scale generate DIRECTORY BUCKET_COUNT
//! measure_scale check DIRECTORY THREAD_COUNT
//! ```

use std::path::Path;
use std::time::Instant;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zonemeta_checker::*;
use zonemeta_protocol::{Condition, ErrorCode, MonotonicTime, Uuid};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EVENT_COUNT: u64 = 30_000_000;
const KEY_COUNT: usize = 8_000_000;
/// They share 8% of the events after the preload, about 175,000 each.
const HOT_KEY_COUNT: usize = 10;
/// 100,000 listings after the preload.
const EVENTS_PER_LISTING: u64 = 220;
const KEYS_PER_PREFIX: usize = 100;
const FILE_COUNT: usize = 8;
const EVENT_GAP_NS: u64 = 2000;
const MAX_LATENCY_NS: u64 = 5_000_000;

struct Generator {
    random: SmallRng,
    /// By key index; 0 for an absent key. A version is the number of the event that wrote it.
    versions: Vec<u64>,
}

fn format_prefix(key_index: usize) -> String {
    format!("{:016x}/", ((key_index / KEYS_PER_PREFIX) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

fn format_key(key_index: usize) -> String {
    format!("{}{key_index:024}.jpg", format_prefix(key_index))
}

fn compute_digest(version: u64) -> ContentDigest {
    let summary = version.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ContentDigest { summary, complete: summary as u32 }
}

impl Generator {
    /// Returns the key index and the call of event `number`, from 1.
    fn generate_call(&mut self, number: u64) -> (usize, Call) {
        let is_preload = number <= KEY_COUNT as u64;
        let index = match is_preload {
            true => number as usize - 1,
            false if self.random.random_bool(0.08) => self.random.random_range(0..HOT_KEY_COUNT) * 1000,
            false => self.random.random_range(0..KEY_COUNT),
        };
        let call = match self.random.random_range(0..100) {
            _ if is_preload => self.write_object(index, number, true),
            _ if number.is_multiple_of(EVENTS_PER_LISTING) => return (index, self.list_objects(index)),
            choice @ 0..27 => self.write_object(index, number, choice >= 3),
            _ => {
                let version = self.versions[index];
                let record = (version > 0).then(|| ReadRecord { version, content: compute_digest(version) });
                ObjectCall::Get { result: record.ok_or(Failure::Error(ErrorCode::NoSuchKey)) }
            }
        };
        (index, Call::Object { key: format_key(index), call })
    }

    fn write_object(&mut self, index: usize, version: u64, is_put: bool) -> ObjectCall {
        self.versions[index] = if is_put { version } else { 0 };
        let is_unknown = self.random.random_bool(0.01);
        ObjectCall::Write {
            uuid: Some(Uuid::from_u128(self.random.random())),
            request: WritePayload {
                content: is_put.then(|| compute_digest(version)),
                condition: Condition::None,
            },
            result: if is_unknown { Err(Failure::Error(ErrorCode::OutcomeUnknown)) } else { Ok(version) },
        }
    }

    fn list_objects(&self, index: usize) -> Call {
        let first_index = index - index % KEYS_PER_PREFIX;
        let present = (first_index..first_index + KEYS_PER_PREFIX).filter(|&index| self.versions[index] > 0);
        let objects = present.map(|index| {
            let version = self.versions[index];
            ListedObject { key: format_key(index), version, summary_digest: compute_digest(version).summary }
        });
        Call::ListObjects(Box::new(ListCall {
            prefix: format_prefix(index),
            delimiter: String::new(),
            start_after: String::new(),
            max_keys: KEYS_PER_PREFIX as u32,
            token_digest: None,
            result: Ok(RecordedPage { objects: objects.collect(), ..RecordedPage::default() }),
        }))
    }
}

fn generate_history(directory: &Path, bucket_count: usize) -> Result<(), HistoryError> {
    let writers = (0..FILE_COUNT).map(|index| HistoryWriter::create(directory, &format!("thread-{index}")));
    let mut writers = writers.collect::<Result<Vec<_>, _>>()?;
    let mut generator = Generator { random: SmallRng::seed_from_u64(1), versions: vec![0; KEY_COUNT] };
    for number in 1..=EVENT_COUNT {
        let (key_index, call) = generator.generate_call(number);
        let time = MAX_LATENCY_NS + number * EVENT_GAP_NS;
        writers[generator.random.random_range(0..FILE_COUNT)].append_event(&Event {
            invoked_at: MonotonicTime(time - generator.random.random_range(0..MAX_LATENCY_NS)),
            completed_at: MonotonicTime(time + generator.random.random_range(0..MAX_LATENCY_NS)),
            bucket: format!("bucket-{}", key_index / KEYS_PER_PREFIX % bucket_count),
            call,
        })?;
    }
    writers.into_iter().try_for_each(HistoryWriter::finish)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let started_at = Instant::now();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["generate", directory, count] => {
            generate_history(Path::new(directory), count.parse::<std::num::NonZeroUsize>()?.get())?;
        }
        ["check", directory, count] => {
            println!(
                "{:?}",
                check_directory(Path::new(directory), &CheckOptions::default(), count.parse()?)?
            );
        }
        _ => {
            return Err("expected `generate DIRECTORY BUCKET_COUNT` or `check DIRECTORY THREAD_COUNT`".into());
        }
    }
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak_memory = status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default();
    println!("elapsed {:.1?}, {peak_memory}", started_at.elapsed());
    Ok(())
}
