//! Measures the pause of a split on the cluster of `zonemeta dev`: the slowest of a series of writes to a key of the
//! child, during each split and during a control period without one.

use std::time::{Duration, Instant};

use zonemeta_client::{Client, ClientConfig};
use zonemeta_protocol::{Condition, Error, ObjectContent, PutObject};

const SPLIT_COUNT: usize = 30;
const CONTROL_PERIOD: Duration = Duration::from_millis(500);

/// Writes one key repeatedly until `event` ends, and returns the latencies.
async fn write_during(
    client: &Client,
    bucket: &str,
    event: impl Future<Output = Result<(), Error>> + Send + 'static,
) -> Result<Vec<Duration>, Error> {
    let (event, mut latencies) = (tokio::spawn(event), Vec::new());
    while !event.is_finished() {
        let (bucket, key, content) = (bucket.to_owned(), "z".to_owned(), ObjectContent::default());
        let started_at = Instant::now();
        client
            .put_object(PutObject { bucket, key, content, condition: Condition::None, request_id: None })
            .await?;
        latencies.push(started_at.elapsed());
    }
    event.await.expect("the event does not panic").map(|()| latencies)
}

fn print_distribution(name: &str, mut latencies: Vec<Duration>) {
    latencies.sort();
    let (count, median, max) =
        (latencies.len(), latencies[latencies.len() / 2], latencies[latencies.len() - 1]);
    println!("{name}: count {count}, median {median:.1?}, maximum {max:.1?}");
}

#[tokio::main]
async fn main() -> Result<(), Error> {
    let endpoint = std::env::args().nth(1).unwrap_or("127.0.0.1:7400".into());
    let connect = || Client::new(ClientConfig::new(vec![endpoint.clone()]));
    let (writer, operator, bucket) = (connect()?, connect()?, format!("split-{}", std::process::id()));
    writer.create_bucket(&bucket, Some(1)).await?;
    let (mut control_writes, mut control_maxima, mut split_maxima) = (Vec::new(), Vec::new(), Vec::new());
    for index in 0..SPLIT_COUNT {
        let wait = async {
            tokio::time::sleep(CONTROL_PERIOD).await;
            Ok(())
        };
        let latencies = write_during(&writer, &bucket, wait).await?;
        control_maxima.extend(latencies.iter().max());
        control_writes.extend(latencies);
        let (operator, name) = (operator.clone(), bucket.clone());
        let split = async move { operator.split_shard(&name, &format!("a{index:03}")).await.map(drop) };
        split_maxima.extend(write_during(&writer, &bucket, split).await?.into_iter().max());
    }
    print_distribution("writes without a split", control_writes);
    print_distribution("slowest write of each control period", control_maxima);
    print_distribution("slowest write of each split", split_maxima);
    Ok(())
}
