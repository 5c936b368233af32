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
pub const CHUNK_TIMEOUT: Duration = Duration::from_secs(60);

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

    pub fn verify_bytes(headers: &HeaderMap, bytes: &[u8]) -> S3Result<()> {
        let expected = ExpectedChecksums { headers: headers.clone(), trailers: None };
        let mut hasher = expected.build_hasher();
        hasher.update(bytes);
        expected.verify_checksums(bytes.len() as u64, &Md5::checksum(bytes), hasher)
    }

    /// Returns the declared trailers, in lower case.
    fn list_trailer_names(&self) -> Vec<String> {
        let lists = self.headers.get_all("x-amz-trailer").into_iter();
        let names = lists.flat_map(|list| list.as_bytes().split(|&byte| byte == b','));
        names.map(|name| String::from_utf8_lossy(name).trim().to_ascii_lowercase()).collect()
    }

    fn build_hasher(&self) -> ChecksumHasher {
        let is_declared = |algorithm: &str| {
            let name = format!("x-amz-checksum-{algorithm}");
            self.headers.contains_key(&name) || self.list_trailer_names().contains(&name)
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
    fn verify_checksums(mut self, size: u64, md5: &[u8], hasher: ChecksumHasher) -> S3Result<()> {
        // s3s accepts an aws-chunked body that ends before its last chunk.
        if let Some(declared) = self.headers.get("x-amz-decoded-content-length")
            && declared.to_str().ok().and_then(|text| text.parse().ok()) != Some(size)
        {
            return Err(s3_error!(
                IncompleteBody,
                "x-amz-decoded-content-length is {declared:?}, but the body has {size} bytes"
            ));
        }
        let mut unverified_trailers = self.list_trailer_names();
        let trailers = self.trailers.and_then(|trailers| trailers.take()).unwrap_or_default();
        unverified_trailers.extend(
            trailers.keys().map(ToString::to_string).filter(|name| name.starts_with("x-amz-checksum-")),
        );
        for (name, value) in &trailers {
            self.headers.append(name, value.clone());
        }
        let computed = hasher.finalize();
        for (name, actual) in [
            ("content-md5", Some(BASE64_STANDARD.encode(md5))),
            ("x-amz-checksum-crc32", computed.checksum_crc32),
            ("x-amz-checksum-crc32c", computed.checksum_crc32c),
            ("x-amz-checksum-crc64nvme", computed.checksum_crc64nvme),
            ("x-amz-checksum-sha1", computed.checksum_sha1),
            ("x-amz-checksum-sha256", computed.checksum_sha256),
        ] {
            for expected in self.headers.get_all(name) {
                let actual = actual
                    .as_deref()
                    .ok_or_else(|| s3_error!(InvalidRequest, "x-amz-trailer does not name {name}"))?;
                if expected != actual {
                    return Err(s3_error!(BadDigest, "{name} is {expected:?}, but the body has {actual:?}"));
                }
                unverified_trailers.retain(|trailer| trailer != name);
            }
        }
        unverified_trailers.first().map_or(Ok(()), |name| {
            Err(s3_error!(InvalidRequest, "the trailer {name:?} is missing or not supported"))
        })
    }
}

/// Returns a durable blob, and content without metadata that references it. The checksum is the MD5 digest.
pub async fn store_body(
    blobs: &BlobStore,
    bucket: &str,
    body: Option<StreamingBlob>,
    expected: ExpectedChecksums,
) -> S3Result<(PendingBlob, ObjectContent)> {
    let mut body = body.unwrap_or_else(|| s3s::Body::empty().into());
    let mut writer = blobs.create_blob(bucket).await.map_err(convert_io_error)?;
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
    expected.verify_checksums(size, &md5, hasher)?;
    let blob = blobs.finish_blob(writer).await.map_err(convert_io_error)?;
    let locations = vec![blob.location.clone()];
    Ok((blob, ObjectContent { size, checksum: md5[..].into(), locations, ..Default::default() }))
}
