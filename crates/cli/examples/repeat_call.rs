//! Repeats one operation from many callers, each with its own Rust client, and prints the count of each error code.
//! `scripts/check-memory` runs it.
//!
//! Usage: `repeat_call ENDPOINTS OPERATION CALLER_COUNT DURATION_S`. Each line of the standard input is a JSON body.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use futures_util::future::try_join_all;
use zonemeta_client::{Client, ClientConfig, Options};
use zonemeta_http::{Call, parse_request};
use zonemeta_protocol::{Error, ErrorCode};

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Returns the error code of each operation. A batch keeps no result, because 256 of them would take 350 GB.
async fn repeat_call(client: Client, call: Call, deadline: Instant) -> Vec<Option<ErrorCode>> {
    let operations = match call {
        Call::Single(operation) => vec![*operation],
        Call::Batch(requests) => requests.into_iter().collect::<Result<_, _>>().expect("the batch is valid"),
    };
    let execute =
        async |operation| client.execute(operation, Options::default()).await.err().map(|error| error.code);
    let mut codes = Vec::new();
    while Instant::now() < deadline {
        codes.extend(futures_util::future::join_all(operations.iter().cloned().map(execute)).await);
        if codes.last() == Some(&Some(ErrorCode::RetryLater)) {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
    codes
}

#[tokio::main]
async fn main() -> Result<()> {
    let [endpoints, operation, caller_count, duration_s]: [String; 4] =
        Vec::from_iter(std::env::args().skip(1))
            .try_into()
            .map_err(|_| anyhow!("expected ENDPOINTS OPERATION CALLER_COUNT DURATION_S"))?;
    let bodies = std::io::read_to_string(std::io::stdin())?;
    let calls = bodies.lines().map(|body| Ok(parse_request(&operation, body.as_bytes())?.0));
    let calls = calls.collect::<Result<Vec<Call>, Error>>()?;
    let config = ClientConfig::new(endpoints.split(',').map(Into::into).collect());
    let clients = (0..caller_count.parse()?).map(|_: usize| Client::new(config.clone()));
    let clients = clients.collect::<Result<Vec<_>, _>>()?;
    let deadline = Instant::now() + Duration::try_from_secs_f64(duration_s.parse()?)?;
    let callers = clients.into_iter().zip(calls.into_iter().cycle());
    let tasks = callers.map(|(client, call)| tokio::spawn(repeat_call(client, call, deadline)));
    let mut counts = BTreeMap::<&str, u64>::new();
    for code in try_join_all(tasks).await?.into_iter().flatten() {
        *counts.entry(code.map_or("ok", ErrorCode::as_str)).or_default() += 1;
    }
    println!("{}", serde_json::to_string(&counts)?);
    Ok(())
}
