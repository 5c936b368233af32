//! `zonemeta-simulator`: runs a range of seeds and reports those that fail.

use std::collections::BTreeMap;
use std::num::{NonZeroU64, NonZeroUsize};
use std::ops::Range;
use std::process::ExitCode;
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use tracing_subscriber::EnvFilter;
use zonemeta_simulator::{
    Counters, RunReport, run_backlog_seed, run_catch_up_seed, run_churn_seed, run_long_outage_seed, run_seed,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates a zonemeta cluster under faults. A seed reproduces a run exactly.
#[derive(Parser)]
struct Arguments {
    /// One seed, or A..B for the seeds from A to B exclusive
    #[arg(long, value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Fail one node at a time and lose a zone meanwhile, instead of injecting random faults
    #[arg(long)]
    churn: bool,
    /// Keep a zone down for 20 outcome retentions on small disks, instead of injecting random faults
    #[arg(long, conflicts_with = "churn")]
    long_outage: bool,
    /// Lose a zone after a burst of writes over slow links, instead of injecting random faults
    #[arg(long, conflicts_with_all = ["churn", "long_outage"])]
    backlog: bool,
    /// Lose a zone while the snapshots of another are stalled, instead of injecting random faults
    #[arg(long, conflicts_with_all = ["churn", "long_outage", "backlog"])]
    catch_up: bool,
    /// Default: the number of cores
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Print faults, operations and node logs, on one thread. RUST_LOG=trace adds every message
    #[arg(long)]
    trace: bool,
    /// Start no further seed after this many have failed
    #[arg(long)]
    max_failures: Option<NonZeroUsize>,
    /// Report a seed as an infinite loop after this many seconds of real time
    #[arg(long, default_value = "300")]
    timeout_s: NonZeroU64,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let seeds = match text.split_once("..") {
        Some((start, end)) => start.parse().ok().zip(end.parse().ok()).map(|(start, end)| start..end),
        None => text.parse().ok().map(|seed: u64| seed..seed.saturating_add(1)),
    };
    seeds.filter(|seeds| !seeds.is_empty()).ok_or("expected a number, or A..B with A below B".into())
}

#[derive(Default)]
struct Summary {
    seed_count: u64,
    failed_seeds: Vec<u64>,
    simulated_time: Duration,
    faults: Counters,
    activity: Counters,
}

impl Summary {
    fn add_report(&mut self, seed: u64, report: &RunReport) {
        if let Some(failure) = &report.failure {
            println!("seed {seed} failed at {:.6} s: {failure}", report.simulated_time.as_secs_f64());
            self.failed_seeds.push(seed);
        }
        self.seed_count += 1;
        self.simulated_time += report.simulated_time;
        self.faults.add_counters(&report.faults);
        self.activity.add_counters(&report.activity);
    }

    fn print_totals(&self, elapsed: Duration) {
        for (title, counters) in [("Faults", &self.faults), ("Activity", &self.activity)] {
            println!("{title}:");
            counters.0.iter().for_each(|(name, count)| println!("  {name:<28}{count:>14}"));
        }
        println!(
            "{} seeds, {} failed; {:.2} simulated hours in {:.1} s",
            self.seed_count,
            self.failed_seeds.len(),
            self.simulated_time.as_secs_f64() / 3600.0,
            elapsed.as_secs_f64()
        );
        if let Some(seed) = self.failed_seeds.iter().min() {
            println!("To reproduce the first: zonemeta-simulator --seeds {seed} --trace");
        }
    }
}

struct Schedule {
    remaining_seeds: Range<u64>,
    start_times: BTreeMap<u64, Instant>,
}

impl Schedule {
    fn start_seed(&mut self) -> Option<u64> {
        let seed = self.remaining_seeds.next()?;
        self.start_times.insert(seed, Instant::now());
        Some(seed)
    }
}

/// Leaves the thread of a run that exceeds `timeout` behind, because only ending the process stops an infinite loop.
fn run_seeds(
    run_seed: fn(u64) -> RunReport,
    seeds: Range<u64>,
    thread_count: usize,
    max_failure_count: usize,
    timeout: Duration,
) -> Summary {
    let schedule = Arc::new(Mutex::new(Schedule { remaining_seeds: seeds, start_times: BTreeMap::new() }));
    let (sender, receiver) = mpsc::sync_channel(thread_count);
    let spawn_thread = || {
        let (schedule, sender) = (schedule.clone(), sender.clone());
        let seeds = std::iter::from_fn(move || schedule.lock().ok()?.start_seed());
        thread::spawn(move || {
            seeds.map(|seed| (seed, run_seed(seed))).try_for_each(|run| sender.send(run).ok())
        });
    };
    (0..thread_count).for_each(|_| spawn_thread());
    let mut summary = Summary::default();
    loop {
        let run = receiver.recv_timeout(Duration::from_secs(1));
        let mut schedule = schedule.lock().expect("the lock is not held during a run");
        if let Ok((seed, report)) = run
            && schedule.start_times.remove(&seed).is_some()
        {
            summary.add_report(seed, &report);
        }
        for (seed, _) in schedule.start_times.extract_if(.., |_, start| start.elapsed() > timeout) {
            let failure = Some(format!("the run did not end within {timeout:?} of real time"));
            summary.add_report(seed, &RunReport { failure, ..RunReport::default() });
            spawn_thread();
        }
        if summary.failed_seeds.len() >= max_failure_count {
            schedule.remaining_seeds = 0..0;
        }
        if schedule.remaining_seeds.is_empty() && schedule.start_times.is_empty() {
            return summary;
        }
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let mut thread_count = arguments.threads.or(thread::available_parallelism().ok()).map_or(1, usize::from);
    if arguments.trace {
        thread_count = 1;
        let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("debug"));
        let format = tracing_subscriber::fmt().without_time().with_target(false).with_level(false);
        format.with_ansi(false).with_env_filter(filter).init();
    } else {
        // The report of the seed holds the message.
        std::panic::set_hook(Box::new(|_| {}));
    }
    let start = Instant::now();
    let max_failure_count = arguments.max_failures.map_or(usize::MAX, usize::from);
    // A trace blocks while its reader does.
    let timeout =
        if arguments.trace { Duration::MAX } else { Duration::from_secs(arguments.timeout_s.get()) };
    let run_seed = match (arguments.churn, arguments.long_outage) {
        (true, _) => run_churn_seed,
        (_, true) => run_long_outage_seed,
        _ if arguments.backlog => run_backlog_seed,
        _ if arguments.catch_up => run_catch_up_seed,
        _ => run_seed,
    };
    let summary = run_seeds(run_seed, arguments.seeds, thread_count, max_failure_count, timeout);
    summary.print_totals(start.elapsed());
    if summary.failed_seeds.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
