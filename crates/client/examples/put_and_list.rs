//! Commits an object to the cluster of `zonemeta dev`, reads it back and lists its bucket.

use zonemeta_client::{Client, ClientConfig};
use zonemeta_protocol::{Condition, Error, ErrorCode, ListObjects, Location, ObjectContent, PutObject};

#[tokio::main]
async fn main() -> Result<(), Error> {
    let endpoint = std::env::args().nth(1).unwrap_or("127.0.0.1:7400".into());
    let client = Client::new(ClientConfig::new(vec![endpoint]))?;
    match client.create_bucket("photos", None).await {
        Err(error) if error.code == ErrorCode::BucketExists => {}
        result => result?,
    }

    let content = ObjectContent {
        size: 52133,
        checksum: b"\x9f\x86\xd0"[..].into(),
        locations: vec![Location { volume_id: 4, blob_id: b"\xa1\xb2"[..].into(), ..Default::default() }],
        ..Default::default()
    };
    let (bucket, key) = ("photos".to_owned(), "u1/cat.jpg".to_owned());
    let put = PutObject { bucket, key, content, condition: Condition::None, request_id: None };
    let written = client.put_object(put).await?;
    println!("{:?}", client.get_outcome(written.request_id).await?);
    println!("{:?}", client.get_object("photos", "u1/cat.jpg").await?);

    let mut pages = client.paginate_objects(ListObjects { bucket: "photos".into(), ..Default::default() });
    while let Some(page) = pages.fetch_page().await? {
        page.objects.iter().for_each(|object| println!("{:?} version {}", object.key, object.version));
    }
    Ok(())
}
