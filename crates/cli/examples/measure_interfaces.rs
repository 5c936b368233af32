//! Times puts and gets through the Rust client, HTTP, gRPC and the command line, in a closed loop.
//!
//! Usage: `measure_interfaces PROGRAM ADDRESS HTTP_ADDRESS`, where `PROGRAM` is the `zonemeta` binary.

use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tokio::runtime::Runtime;
use zonemeta_client::{Client, ClientConfig, Options};
use zonemeta_http::proto::{self, metadata_client::MetadataClient};
use zonemeta_protocol::{Condition, ErrorCode, Location, ObjectContent, Operation, PutObject};

const BUCKET: &str = "measure-interfaces";
const DURATION: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// Puts the content under a key, or gets the key. Returns false after `retry_later`, and panics on another error.
type Call<'a> = dyn Fn(&str, Option<&ObjectContent>) -> bool + Sync + 'a;

fn build_content(location_count: u64, metadata_bytes: usize) -> ObjectContent {
    let build_location = |volume_id| Location {
        volume_id,
        blob_id: rand::random::<[u8; 16]>()[..].into(),
        ..Location::default()
    };
    ObjectContent {
        size: 52_133,
        checksum: rand::random::<[u8; 32]>()[..].into(),
        locations: (0..location_count).map(build_location).collect(),
        metadata: [("name".to_owned(), "x".repeat(metadata_bytes))].into(),
    }
}

/// Runs `call` with a thread's index and a counter. Returns each thread's count, and prints the figures.
fn measure_calls(thread_count: usize, call: impl Fn(usize, usize) -> bool + Sync) -> Vec<usize> {
    let start = Instant::now();
    let run_thread = |index| -> Vec<Duration> {
        let time_call = |number| {
            let call_start = Instant::now();
            while !call(index, number) {
                std::thread::sleep(RETRY_DELAY);
            }
            call_start.elapsed()
        };
        (0..).take_while(|_| start.elapsed() < DURATION).map(time_call).collect()
    };
    let latencies: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|index| scope.spawn(move || run_thread(index))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    let (elapsed, mut sorted) = (start.elapsed(), latencies.concat());
    sorted.sort();
    let [p50, p99] = [50, 99].map(|percent| sorted[sorted.len() * percent / 100].as_secs_f64() * 1000.0);
    print!(" | {:.0}/s, p50 {p50:.2} ms, p99 {p99:.2} ms", sorted.len() as f64 / elapsed.as_secs_f64());
    latencies.iter().map(Vec::len).collect()
}

fn measure_interface(name: &str, call: &Call) {
    for (size, content) in [("small", build_content(3, 64)), ("large", build_content(1000, 8000))] {
        for thread_count in [1, 64] {
            print!("{name} | {size} | {thread_count}");
            let run_id: u32 = rand::random();
            let format_key = |index, number| format!("{run_id}/{index}/{number}.jpg");
            let counts =
                measure_calls(thread_count, |index, number| call(&format_key(index, number), Some(&content)));
            measure_calls(thread_count, |index, number| {
                call(&format_key(index, number % counts[index]), None)
            });
            println!();
        }
    }
}

fn is_served<T, E: std::fmt::Debug>(result: Result<T, E>, is_retry_later: impl Fn(&E) -> bool) -> bool {
    result.inspect_err(|error| assert!(is_retry_later(error), "{error:?}")).is_ok()
}

fn build_grpc_put(key: &str, content: &ObjectContent) -> proto::PutObjectRequest {
    let convert_location = |location: &Location| proto::Location {
        volume_id: location.volume_id,
        blob_id: location.blob_id.0.to_vec(),
        ..Default::default()
    };
    proto::PutObjectRequest {
        bucket: BUCKET.into(),
        key: key.into(),
        size: content.size,
        checksum: content.checksum.0.to_vec(),
        locations: content.locations.iter().map(convert_location).collect(),
        metadata: content.metadata.clone(),
        ..Default::default()
    }
}

fn main() -> anyhow::Result<()> {
    let [_, program, address, http_address] = &std::env::args().collect::<Vec<_>>()[..] else {
        anyhow::bail!("usage: measure_interfaces PROGRAM ADDRESS HTTP_ADDRESS")
    };
    let runtime = Runtime::new()?;
    let client = runtime.block_on(async { Client::new(ClientConfig::new(vec![address.clone()])) })?;
    runtime.block_on(client.create_bucket(BUCKET, None))?;
    println!("interface | record | callers | put | get");
    measure_interface("Rust", &|key, content| {
        let (bucket, key, condition) = (BUCKET.into(), key.into(), Condition::None);
        let operation = match content.cloned() {
            Some(content) => {
                Operation::PutObject(PutObject { bucket, key, content, condition, request_id: None })
            }
            None => Operation::GetObject { bucket, key },
        };
        is_served(runtime.block_on(client.execute(operation, Options::default())), |error| {
            error.code == ErrorCode::RetryLater
        })
    });

    let config =
        ureq::Agent::config_builder().proxy(None).max_idle_connections(64).max_idle_connections_per_host(64);
    let agent = config.build().new_agent();
    measure_interface("HTTP", &|key, content| {
        let mut body = content.map_or(json!({}), |content| json!(content));
        (body["bucket"], body["key"]) = (BUCKET.into(), key.into());
        let url = format!(
            "http://{http_address}/v1/{}",
            if content.is_some() { "put_object" } else { "get_object" }
        );
        let result =
            agent.post(url).send(body.to_string()).and_then(|response| response.into_body().read_to_vec());
        let result = result.map(|response| serde_json::from_slice::<Value>(&response).unwrap());
        is_served(result, |error| matches!(error, ureq::Error::StatusCode(503)))
    });

    let channel = runtime
        .block_on(tonic::transport::Channel::from_shared(format!("http://{http_address}"))?.connect())?;
    measure_interface("gRPC", &|key, content| {
        let mut client = MetadataClient::new(channel.clone());
        let get = proto::GetObjectRequest { bucket: BUCKET.into(), key: key.into(), ..Default::default() };
        let result = match content {
            Some(content) => runtime.block_on(client.put_object(build_grpc_put(key, content))).map(drop),
            None => runtime.block_on(client.get_object(get)).map(drop),
        };
        is_served(result, |status| status.code() == tonic::Code::Unavailable)
    });

    measure_interface("Command line", &|key, content| {
        let mut command = Command::new(program);
        command.args(["--endpoint", address, if content.is_some() { "put" } else { "get" }, BUCKET, key]);
        if let Some(ObjectContent { size, checksum, locations, metadata }) = content {
            command.args([format!("--size={size}"), format!("--checksum={checksum}")]);
            command.args(
                locations
                    .iter()
                    .map(|location| format!("--location={}:{}", location.volume_id, location.blob_id)),
            );
            command.args(metadata.iter().map(|(name, value)| format!("--metadata={name}={value}")));
        }
        let output = command.output().unwrap();
        is_served(if output.status.success() { Ok(()) } else { Err(output) }, |output| {
            output.status.code() == Some(5)
        })
    });
    Ok(())
}
