//! Measures the roofline of unbatched requests: a server on one core that only returns each TLS frame.
//!
//! `cargo run --release -p zonemeta-server --example measure_echo -- CONNECTION_COUNT REQUESTS_PER_SECOND...`
//!
//! The server takes the first core of the affinity mask. Each other core sends requests as a Poisson process.

use std::net::TcpListener;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};
use zonemeta_protocol::{Hello, MonotonicTime, codec};
use zonemeta_provisioning::{HostSpec, generate_cluster};
use zonemeta_transport::{
    DialOptions, FrameSocket, Poller, Received, SocketBuffers, TlsContext, TlsFiles, Waker, accept_handshake,
    dial_frame_socket, encode_frame, read_monotonic_clock,
};

const DURATION: Duration = Duration::from_secs(3);
/// The time for the last responses.
const DRAIN_TIME: Duration = Duration::from_millis(200);
/// About the mean of the benchmark's requests and responses.
const PAYLOAD_BYTES: usize = 200;

struct Endpoint {
    sockets: Vec<FrameSocket>,
    poller: Poller,
    buffers: SocketBuffers,
}

impl Endpoint {
    fn new(core: usize, sockets: Vec<FrameSocket>) -> Result<Endpoint> {
        let mut cores = CpuSet::new();
        cores.set(core);
        sched_setaffinity(None, &cores)?;
        let poller = Poller::new(&Waker::new()?)?;
        sockets.iter().zip(0..).try_for_each(|(socket, token)| poller.add_socket(socket, token))?;
        Ok(Endpoint { sockets, poller, buffers: SocketBuffers::default() })
    }

    /// `handle_frame` gets each payload, and the buffer of frames to send back.
    fn run_round(
        &mut self,
        deadline: MonotonicTime,
        mut handle_frame: impl FnMut(&[u8], &mut Vec<u8>),
    ) -> Result<()> {
        let mut frames = Vec::new();
        for event in self.poller.wait_for_events((read_monotonic_clock() < deadline).then_some(deadline))? {
            let socket = &mut self.sockets[event.token as usize];
            while socket.receive_bytes(&mut self.buffers)? == Received::Part {}
            while let Some(payload) = socket.take_frame()? {
                handle_frame(payload, &mut frames);
            }
            socket.queue_frames(&frames);
            socket.write_frames(&mut self.buffers)?;
            frames.clear();
        }
        Ok(())
    }

    /// Returns the thread's processor time.
    fn run_server(&mut self, end: MonotonicTime) -> Result<Duration> {
        while read_monotonic_clock() < end + DRAIN_TIME {
            self.run_round(end + DRAIN_TIME, |payload, frames| {
                frames.extend((payload.len() as u32).to_le_bytes());
                frames.extend(payload);
            })?;
        }
        Ok(clock_gettime(ClockId::ThreadCPUTime).try_into()?)
    }

    /// Returns the latency of each response, from its request's scheduled time.
    fn run_clients(&mut self, end: MonotonicTime, rate: f64) -> Result<Vec<Duration>> {
        let (mut send_at, mut latencies, mut frame) = (read_monotonic_clock(), Vec::new(), Vec::new());
        let payload = "x".repeat(PAYLOAD_BYTES);
        while read_monotonic_clock() < end + DRAIN_TIME {
            if send_at <= read_monotonic_clock().min(end) {
                let socket_index = rand::random_range(0..self.sockets.len());
                frame.clear();
                encode_frame(&(send_at.0, &payload), &mut frame);
                self.sockets[socket_index].queue_frames(&frame);
                self.sockets[socket_index].write_frames(&mut self.buffers)?;
                send_at = send_at + Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate);
            }
            self.run_round(if send_at <= end { send_at } else { end + DRAIN_TIME }, |payload, _| {
                let scheduled_ns = codec::decode_prefix(payload).expect("the server returns the request").0;
                latencies.push(read_monotonic_clock() - MonotonicTime(scheduled_ns));
            })?;
        }
        Ok(latencies)
    }
}

/// Returns the clients' ends, then the server's.
#[tokio::main(flavor = "current_thread")]
async fn connect_sockets(
    tls: &TlsContext,
    connection_count: usize,
) -> Result<(Vec<FrameSocket>, Vec<FrameSocket>)> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    listener.set_nonblocking(true)?;
    let (address, listener) =
        (listener.local_addr()?.to_string(), tokio::net::TcpListener::from_std(listener)?);
    let hello = Hello::new(None, None);
    let options = DialOptions { tls: Some(tls.clone()), ..DialOptions::default() };
    let mut pairs = Vec::new();
    for _ in 0..connection_count {
        let accepted = async {
            accept_handshake(listener.accept().await?.0, &hello, Some(tls)).await?.into_frame_socket()
        };
        pairs.push(tokio::try_join!(dial_frame_socket(&address, &hello, &options), accepted)?);
    }
    Ok(pairs.into_iter().unzip())
}

fn measure_rate(tls: &TlsContext, cores: &[usize], connection_count: usize, rate: usize) -> Result<()> {
    let (mut client_sockets, server_sockets) = connect_sockets(tls, connection_count)?;
    let (end, thread_count) = (read_monotonic_clock() + DURATION, cores.len() - 1);
    // Each thread returns its sockets, so that none closes while another thread runs.
    let (server, clients) = std::thread::scope(|scope| {
        let server = scope.spawn(|| {
            let mut endpoint = Endpoint::new(cores[0], server_sockets)?;
            anyhow::Ok((endpoint.run_server(end)?, endpoint.sockets))
        });
        let start_clients = |remaining_count: usize| {
            let sockets = client_sockets.drain(..client_sockets.len() / remaining_count).collect();
            scope.spawn(move || {
                let mut endpoint = Endpoint::new(cores[remaining_count], sockets)?;
                Ok((endpoint.run_clients(end, rate as f64 / thread_count as f64)?, endpoint.sockets))
            })
        };
        let clients: Vec<_> = (1..=thread_count).rev().map(start_clients).collect();
        let clients = clients.into_iter().map(|thread| thread.join().expect("a client thread panicked"));
        (server.join().expect("the server thread panicked"), clients.collect::<Result<Vec<_>>>())
    });
    let mut latencies: Vec<Duration> = clients?.into_iter().flat_map(|(latencies, _)| latencies).collect();
    latencies.sort();
    let p99 = latencies.get(latencies.len() * 99 / 100).context("no request was answered")?;
    println!(
        "offered {rate}/s: answered {:.0}/s, {:.1} µs of server CPU each, p99 {p99:.1?}",
        latencies.len() as f64 / DURATION.as_secs_f64(),
        server?.0.as_secs_f64() * 1e6 / latencies.len() as f64,
    );
    Ok(())
}

fn main() -> Result<()> {
    let numbers: Vec<usize> = std::env::args().skip(1).map(|text| text.parse()).collect::<Result<_, _>>()?;
    let (&connection_count, rates) =
        numbers.split_first().context("expected CONNECTION_COUNT REQUESTS_PER_SECOND...")?;
    let mask = sched_getaffinity(None)?;
    let cores: Vec<usize> = (0..CpuSet::MAX_CPU).filter(|&core| mask.is_set(core)).collect();
    ensure!(
        (2..=connection_count).contains(&cores.len()),
        "the affinity mask has {} cores; expected 2 to CONNECTION_COUNT",
        cores.len()
    );
    let directory = tempfile::tempdir()?;
    let hosts = ["a", "b", "c"].map(|zone| HostSpec {
        host: format!("{zone}.invalid"),
        zone: zone.into(),
        port: 7400,
        http_port: 7401,
    });
    let cluster = generate_cluster(&hosts, &directory.path().join("cluster"))?;
    let tls = TlsContext::load(&TlsFiles::from_directory(&cluster.node_configs[0].with_file_name("")))?;
    rates.iter().try_for_each(|&rate| measure_rate(&tls, &cores, connection_count, rate))
}
