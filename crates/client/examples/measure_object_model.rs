//! Measures listings after deletes, puts, imports, garbage collection and a maximal upload on a running cluster.
//!
//! Usage: `measure_object_model ENDPOINT [KEY_COUNT]`. It leaves four buckets behind.

use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use zonemeta_client::{Client, ClientConfig, Options};
use zonemeta_protocol::limits::MAX_PART_COUNT;
use zonemeta_protocol::*;

const OPTIONS: Options = Options::with_timeout(Duration::from_secs(60));

fn build_content(volume_id: u64) -> ObjectContent {
    ObjectContent {
        locations: vec![Location { volume_id, ..Location::default() }],
        ..ObjectContent::default()
    }
}

/// Runs `operation_count` operations, `concurrency` at a time, and prints their rate.
async fn measure_rate(
    client: &Client,
    name: &str,
    operation_count: u64,
    concurrency: u64,
    build_operation: impl Fn(u64) -> Operation,
) -> Result<(), Error> {
    let (sender, mut completions) = mpsc::unbounded_channel();
    let start_time = Instant::now();
    let mut indexes = 0..operation_count;
    let submit_operation = |index| client.submit(build_operation(index), OPTIONS, index, &sender);
    indexes.by_ref().take(concurrency as usize).for_each(submit_operation);
    let mut completed_count = 0;
    while completed_count < operation_count {
        let completion = completions.recv().await.expect("the sender is open");
        match completion.result {
            Err(error) if error.code == ErrorCode::RetryLater => submit_operation(completion.tag),
            result => {
                result?;
                completed_count += 1;
                indexes.next().map(submit_operation);
            }
        }
    }
    println!("{name}: {:.0}/s", operation_count as f64 / start_time.elapsed().as_secs_f64());
    Ok(())
}

/// Lists and acknowledges all garbage.
async fn collect_garbage(client: &Client, bucket: &str) -> Result<(), Error> {
    let mut request = ListGarbage { bucket: bucket.into(), min_age_ms: Some(0), ..ListGarbage::default() };
    let (start_time, mut entry_count, mut page_count) = (Instant::now(), 0, 0);
    while page_count == 0 || request.continuation_token.is_some() {
        let page = client.list_garbage(request.clone()).await?;
        (entry_count, page_count) = (entry_count + page.entries.len(), page_count + 1);
        client
            .acknowledge_garbage(bucket, page.entries.into_iter().map(|entry| entry.garbage_id).collect())
            .await?;
        request.continuation_token = page.next_continuation_token;
    }
    println!("collection: {entry_count} entries in {page_count} pages and {:.1?}", start_time.elapsed());
    Ok(())
}

/// Waits 10 s for background work, and prints the latencies of 101 requests for the bucket's first page.
async fn measure_page(client: &Client, bucket: &str, first_key: &str) -> Result<(), Error> {
    tokio::time::sleep(Duration::from_secs(10)).await;
    let mut latencies = Vec::new();
    for _ in 0..101 {
        let start_time = Instant::now();
        let page = client
            .list_objects(ListObjects {
                bucket: bucket.into(),
                prefix: "prefix/".into(),
                ..ListObjects::default()
            })
            .await?;
        latencies.push(start_time.elapsed());
        assert_eq!((page.objects.len(), &page.objects[0].key[..]), (1000, first_key));
    }
    let first_latency = latencies[0];
    latencies.sort();
    println!("listing page: first {first_latency:.1?}, median {:.1?}", latencies[50]);
    Ok(())
}

/// The deleted keys precede the remaining ones, and are written in a scattered order.
async fn measure_listing_after_deletes(
    client: &Client,
    bucket: &str,
    delete_count: u64,
) -> Result<(), Error> {
    let build_key = |index: u64| format!("prefix/{index:012}");
    let put = Mutation::Put(build_content(0));
    for (name, count, mutation, first_index) in
        [("puts", delete_count + 100_000, put, 0), ("deletes", delete_count, Mutation::Delete, delete_count)]
    {
        measure_rate(client, name, count, 2048, |index| {
            let target = WriteTarget::new(bucket, build_key(index * 2_654_435_761 % count));
            Operation::from_mutation(target, mutation.clone())
        })
        .await?;
        measure_page(client, bucket, &build_key(first_index)).await?;
    }
    Ok(())
}

async fn measure_upload(client: &Client, bucket: &str) -> Result<(), Error> {
    let target = WriteTarget::new(bucket, "upload");
    let upload_id = client.create_upload(target.clone(), Default::default()).await?.upload_id;
    measure_rate(client, "parts of one upload", MAX_PART_COUNT.into(), 16, |index| {
        let part = Part {
            part_number: index as u32 + 1,
            locations: build_content(index).locations,
            ..Part::default()
        };
        Operation::from_mutation(target.clone(), Mutation::PutPart { upload_id, part: Box::new(part) })
    })
    .await?;
    let parts =
        (1..=MAX_PART_COUNT).map(|part_number| PartReference { part_number, checksum: HexBytes::default() });
    let completion = UploadCompletion { upload_id, parts: parts.collect(), checksum: HexBytes::default() };
    let start_time = Instant::now();
    client.complete_upload(target, completion).await?;
    println!("completion of {MAX_PART_COUNT} parts: {:.1?}", start_time.elapsed());
    Ok(())
}

#[tokio::main]
async fn main() -> Result<(), Error> {
    let endpoint = std::env::args().nth(1).expect("the first argument is an endpoint");
    let key_count =
        std::env::args().nth(2).map_or(500_000, |text| text.parse().expect("KEY_COUNT is an integer"));
    let client = Client::new(ClientConfig { options: OPTIONS, ..ClientConfig::new(vec![endpoint]) })?;
    let [listed, plain, imported, versioned] =
        [(); 4].map(|()| format!("measure-{:x}", rand::random::<u64>()));
    for (bucket, versioning) in [(&listed, false), (&plain, false), (&imported, false), (&versioned, true)] {
        client
            .create_bucket_with_options(bucket, None, BucketOptions { versioning, ..Default::default() })
            .await?;
    }
    measure_listing_after_deletes(&client, &listed, key_count).await?;
    let build_write = |bucket: &str, index: u64, mutation| {
        Operation::from_mutation(WriteTarget::new(bucket, index.to_string()), mutation)
    };
    let build_put = |index, volume_id| build_write(&plain, index, Mutation::Put(build_content(volume_id)));
    measure_rate(&client, "puts", key_count, 2048, |index| build_put(index, 0)).await?;
    for (name, bucket) in [("imports", &imported), ("versioned imports", &versioned)] {
        let record = Record { version: 1, revision: 1, content: build_content(0), ..Record::default() };
        let import = Mutation::Import(ImportedVersion { record, ..Default::default() }.into());
        measure_rate(&client, name, key_count, 2048, |index| build_write(bucket, index, import.clone()))
            .await?;
    }
    for (volume_id, overwrite_count) in (1..).zip([10, key_count, 10, key_count, 10]) {
        measure_rate(&client, "overwrites", overwrite_count, 2048, |index| build_put(index, volume_id))
            .await?;
        collect_garbage(&client, &plain).await?;
    }
    measure_upload(&client, &plain).await
}
