//! Streams a request body or a copy source into a new blob, and verifies its checksums.

use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::StreamExt;
use http::HeaderMap;
use s3s::checksum::ChecksumHasher;
use s3s::crypto::{Checksum, Md5};
use s3s::dto::StreamingBlob;
use s3s::{S3Request, S3Result, TrailingHeaders, s3_error};
use zonemeta_protocol::ObjectContent;

use crate::blob_store::{BlobStore, PendingBlob};
use crate::conversion::convert_io_error;

/// The limit of S3 for one put or part.
const MAX_BLOB_BYTES: u64 = 5 << 30;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(60);

/// The checksums that a request declares for its body. The default declares none.
#[derive(Default)]
pub struct ExpectedChecksums {
    headers: HeaderMap,
    trailers: Option<TrailingHeaders>,
}

impl ExpectedChecksums {
    pub fn from_request<T>(request: &S3Request<T>) -> ExpectedChecksums {
        ExpectedChecksums { headers: request.headers.clone(), trailers: request.trailing_headers.clone() }
    }

    fn build_hasher(&self) -> ChecksumHasher {
        let is_declared = |algorithm: &str| {
            let name = format!("x-amz-checksum-{algorithm}");
            self.headers.contains_key(&name)
                || self.headers.get("x-amz-trailer").is_some_and(|trailer| *trailer == name)
        };
        ChecksumHasher {
            crc32: is_declared("crc32").then(Default::default),
            crc32c: is_declared("crc32c").then(Default::default),
            crc64nvme: is_declared("crc64nvme").then(Default::default),
            sha1: is_declared("sha1").then(Default::default),
            sha256: is_declared("sha256").then(Default::default),
        }
    }

    /// The trailers are available once the body has ended.
    fn verify_checksums(mut self, md5: &[u8], hasher: ChecksumHasher) -> S3Result<()> {
        self.headers.extend(self.trailers.and_then(|trailers| trailers.take()).unwrap_or_default());
        let computed = hasher.finalize();
        for (name, actual) in [
            ("content-md5", Some(BASE64_STANDARD.encode(md5))),
            ("x-amz-checksum-crc32", computed.checksum_crc32),
            ("x-amz-checksum-crc32c", computed.checksum_crc32c),
            ("x-amz-checksum-crc64nvme", computed.checksum_crc64nvme),
            ("x-amz-checksum-sha1", computed.checksum_sha1),
            ("x-amz-checksum-sha256", computed.checksum_sha256),
        ] {
            if let (Some(expected), Some(actual)) = (self.headers.get(name), actual)
                && *expected != actual
            {
                return Err(s3_error!(BadDigest, "{name} is {expected:?}, but the body has {actual:?}"));
            }
        }
        Ok(())
    }
}

/// Returns a durable blob, and content without metadata that references it. The checksum is the MD5 digest.
pub async fn store_body(
    blobs: &BlobStore,
    body: Option<StreamingBlob>,
    expected: ExpectedChecksums,
) -> S3Result<(PendingBlob, ObjectContent)> {
    let mut body = body.unwrap_or_else(|| s3s::Body::empty().into());
    let mut writer = blobs.create_blob().await.map_err(convert_io_error)?;
    let (mut md5, mut hasher) = (Md5::new(), expected.build_hasher());
    while let Some(chunk) = tokio::time::timeout(CHUNK_TIMEOUT, body.next())
        .await
        .map_err(|_| s3_error!(RequestTimeout, "the body sent no bytes for {CHUNK_TIMEOUT:?}"))?
    {
        let chunk = chunk.map_err(|error| s3_error!(IncompleteBody, "cannot read the body: {error}"))?;
        if writer.size_bytes + chunk.len() as u64 > MAX_BLOB_BYTES {
            return Err(s3_error!(
                EntityTooLarge,
                "the body exceeds {MAX_BLOB_BYTES} bytes; upload it in parts"
            ));
        }
        md5.update(&chunk);
        hasher.update(&chunk);
        writer.append_bytes(&chunk).await.map_err(convert_io_error)?;
    }
    let (size, md5) = (writer.size_bytes, md5.finalize());
    expected.verify_checksums(&md5, hasher)?;
    let blob = blobs.finish_blob(writer).await.map_err(convert_io_error)?;
    let locations = vec![blob.location.clone()];
    Ok((blob, ObjectContent { size, checksum: md5[..].into(), locations, ..Default::default() }))
}
