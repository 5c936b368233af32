//! Prints the figures of `journal/transport.md`: timer precision, and the cost of a frame by batch size.
//!
//! `cargo run --release -p zonemeta-transport --example measure_transport`

use std::time::{Duration, Instant};

use tokio::net::TcpListener;
use zonemeta_protocol::Hello;
use zonemeta_transport::{
    DialOptions, PreciseTimer, TransportError, accept, create_frame_queue, dial, read_monotonic_clock,
};

const DELAY: Duration = Duration::from_millis(1);
const SLEEP_COUNT: usize = 1000;
const BATCH_COUNT: u32 = 20_000;
const PAYLOAD_BYTES: usize = 200;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), TransportError> {
    let mut timer = PreciseTimer::new()?;
    measure_sleeps("tokio", async || tokio::time::sleep(DELAY).await).await;
    measure_sleeps("timerfd", async || timer.sleep_until(read_monotonic_clock() + DELAY).await.unwrap())
        .await;
    for batch_frame_count in [1, 8, 64] {
        measure_frames(batch_frame_count).await?;
    }
    Ok(())
}

async fn measure_sleeps(name: &str, mut sleep: impl AsyncFnMut()) {
    let mut durations = Vec::new();
    for _ in 0..SLEEP_COUNT {
        let started_at = Instant::now();
        sleep().await;
        durations.push(started_at.elapsed());
    }
    durations.sort();
    let (median, p99) = (durations[SLEEP_COUNT / 2], durations[SLEEP_COUNT * 99 / 100]);
    println!("sleep of {DELAY:?} with {name}: median {median:.2?}, p99 {p99:.2?}");
}

/// Both ends of a loopback connection run on this thread, so the time is the CPU cost of both.
async fn measure_frames(batch_frame_count: u32) -> Result<(), TransportError> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let (address, options) = (listener.local_addr()?.to_string(), DialOptions::default());
    let hello = Hello::new(None, None);
    let accepted = async { accept(listener.accept().await?.0, &hello, None).await };
    let (dialed, mut accepted) = tokio::try_join!(dial(&address, &hello, &options), accepted)?;
    let (sender, writer) = create_frame_queue(1 << 20);
    tokio::spawn(writer.write_frames(dialed.write_half));

    let (payload, started_at) = ("x".repeat(PAYLOAD_BYTES), Instant::now());
    for _ in 0..BATCH_COUNT {
        for _ in 0..batch_frame_count {
            sender.send_message(&payload).expect("the queue holds a whole batch");
        }
        for _ in 0..batch_frame_count {
            accepted.reader.read_message::<String>().await?;
        }
    }
    let frame_duration = started_at.elapsed() / (BATCH_COUNT * batch_frame_count);
    println!("{batch_frame_count} frames per write: {frame_duration:.2?} per frame");
    Ok(())
}
