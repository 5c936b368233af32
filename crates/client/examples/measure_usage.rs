//! Measures `get_usage` and quotas on a running cluster.
//!
//! | Arguments | Effect |
//! |---|---|
//! | `ENDPOINT load BUCKET COUNT` | Creates the bucket with that many small objects |
//! | `ENDPOINT read BUCKET COUNT` | Prints the latencies of that many calls of `get_usage`, and of one with a prefix |
//! | `ENDPOINT quota STRIPES WRITERS` | Writes past a quota and deletes below it, and prints the overshoot and the delays |

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use tokio::task::JoinSet;
use zonemeta_client::{Client, ClientConfig};
use zonemeta_protocol::{
    BucketOptions, Condition, DeleteObject, Error, ErrorCode, ObjectContent, PutObject, Quota,
};

const LOADER_COUNT: u64 = 4000;
const OBJECTS_PER_WRITER: u64 = 500;
const REJECTION_PERIOD: Duration = Duration::from_secs(6);

fn format_key(index: u64) -> String {
    format!("{index:09}")
}

async fn put_object(client: &Client, bucket: &str, index: u64) -> Result<(), Error> {
    let (bucket, key, content) =
        (bucket.to_owned(), format_key(index), ObjectContent { size: index, ..Default::default() });
    let put = PutObject { bucket, key, content, condition: Condition::None, request_id: None };
    loop {
        match client.put_object(put.clone()).await {
            Err(error) if matches!(error.code, ErrorCode::RetryLater | ErrorCode::OutcomeUnknown) => {
                tokio::time::sleep(Duration::from_millis(50)).await
            }
            result => return result.map(drop),
        }
    }
}

async fn load_objects(client: Client, bucket: String, object_count: u64) -> Result<(), Error> {
    client.create_bucket(&bucket, None).await?;
    let (next_index, mut loaders) = (Arc::new(AtomicU64::new(0)), JoinSet::new());
    for _ in 0..LOADER_COUNT {
        let (client, bucket, next_index) = (client.clone(), bucket.clone(), next_index.clone());
        loaders.spawn(async move {
            while let Some(index) =
                Some(next_index.fetch_add(1, Ordering::Relaxed)).filter(|&index| index < object_count)
            {
                put_object(&client, &bucket, index).await?;
            }
            Ok(())
        });
    }
    loaders.join_all().await.into_iter().collect()
}

async fn measure_reads(client: Client, bucket: &str, call_count: u64) -> Result<(), Error> {
    println!("{:?}", client.get_usage(bucket, "").await?);
    let mut latencies = Vec::new();
    for _ in 0..call_count {
        let started_at = Instant::now();
        client.get_usage(bucket, "").await?;
        latencies.push(started_at.elapsed());
    }
    latencies.sort();
    println!("median {:.1?}, maximum {:.1?}", latencies[latencies.len() / 2], latencies[latencies.len() - 1]);
    let started_at = Instant::now();
    let usage = client.get_usage(bucket, "000").await?;
    println!("{} objects with a prefix in {:.1?}", usage.object_count, started_at.elapsed());
    Ok(())
}

async fn measure_quota(client: Client, stripe_count: u16, writer_count: u64) -> Result<(), Error> {
    let (bucket, max_objects) = (format!("quota-{}", std::process::id()), writer_count * OBJECTS_PER_WRITER);
    let options = BucketOptions {
        quota: Quota { max_objects: Some(max_objects), max_bytes: None },
        ..Default::default()
    };
    client.create_bucket_with_options(&bucket, Some(stripe_count), options).await?;
    let (next_index, mut writers, started_at) = (Arc::new(AtomicU64::new(0)), JoinSet::new(), Instant::now());
    for _ in 0..writer_count {
        let (client, bucket, next_index) = (client.clone(), bucket.clone(), next_index.clone());
        writers.spawn(async move {
            let mut accepted = vec![(started_at, None)];
            while accepted[accepted.len() - 1].0.elapsed() < REJECTION_PERIOD {
                let index = next_index.fetch_add(1, Ordering::Relaxed);
                match put_object(&client, &bucket, index).await {
                    Ok(()) => accepted.push((Instant::now(), Some(index))),
                    Err(error) if error.code == ErrorCode::QuotaExceeded => {}
                    Err(error) => panic!("a put failed: {error}"),
                }
            }
            accepted.split_off(1)
        });
    }
    let mut accepted = writers.join_all().await.concat();
    accepted.sort();
    let (reached_at, last_at) = (accepted[max_objects as usize - 1].0, accepted[accepted.len() - 1].0);
    assert_eq!(client.get_usage(&bucket, "").await?.object_count, accepted.len() as u64);

    let mut deletes = JoinSet::new();
    for &(_, index) in &accepted[max_objects as usize - 1..] {
        let (client, bucket, key) =
            (client.clone(), bucket.clone(), format_key(index.expect("the put has an index")));
        let delete = DeleteObject { bucket, key, condition: Condition::None, request_id: None };
        deletes.spawn(async move { while client.delete_object(delete.clone()).await.is_err() {} });
        while deletes.len() > writer_count as usize {
            deletes.join_next().await;
        }
    }
    deletes.join_all().await;
    let deleted_at = Instant::now();
    while put_object(&client, &bucket, next_index.fetch_add(1, Ordering::Relaxed)).await.is_err() {}
    println!(
        "{:.0} puts/s; {} objects over the quota; last put {:.0?} after the limit; first put {:.0?} after the deletes",
        accepted.len() as f64 / (last_at - started_at).as_secs_f64(),
        accepted.len() as u64 - max_objects,
        last_at - reached_at,
        deleted_at.elapsed()
    );
    Ok(())
}

#[tokio::main]
async fn main() -> Result<(), Error> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [endpoint, command, target, count] = &arguments[..] else {
        panic!("expected four arguments; see the source")
    };
    let (client, count) =
        (Client::new(ClientConfig::new(vec![endpoint.clone()]))?, count.parse().expect("a count"));
    match &command[..] {
        "load" => load_objects(client, target.clone(), count).await,
        "read" => measure_reads(client, target, count).await,
        _ => measure_quota(client, target.parse().expect("a stripe count"), count).await,
    }
}
