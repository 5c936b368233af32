//! The HTTP headers that a record stores as its metadata, and those that the gateway rejects.

use std::collections::BTreeMap;

use http::{HeaderMap, HeaderName, HeaderValue, header};
use s3s::{S3Result, s3_error};

const STORED_HEADERS: [HeaderName; 6] = [
    header::CACHE_CONTROL,
    header::CONTENT_DISPOSITION,
    header::CONTENT_ENCODING,
    header::CONTENT_LANGUAGE,
    header::CONTENT_TYPE,
    header::EXPIRES,
];

/// Ignoring one of these would break a guarantee that the client asked for.
const UNSUPPORTED_PREFIXES: [&str; 8] = [
    "x-amz-bucket-object-lock-",
    "x-amz-copy-source-server-side-encryption",
    "x-amz-grant-",
    "x-amz-if-match-",
    "x-amz-object-lock-",
    "x-amz-server-side-encryption",
    "x-amz-tagging",
    "x-amz-write-offset-bytes",
];

pub fn reject_unsupported_headers(headers: &HeaderMap) -> S3Result<()> {
    for (name, value) in headers {
        let is_unsupported = match name.as_str() {
            "x-amz-acl" => value != "private" && value != "bucket-owner-full-control",
            "x-amz-bucket-object-lock-enabled" => !value.as_bytes().eq_ignore_ascii_case(b"false"),
            "x-amz-tagging-directive" => false,
            name => UNSUPPORTED_PREFIXES.iter().any(|prefix| name.starts_with(prefix)),
        };
        if is_unsupported {
            return Err(s3_error!(NotImplemented, "the header {name} requests an unsupported feature"));
        }
    }
    Ok(())
}

fn is_stored(name: &HeaderName) -> bool {
    STORED_HEADERS.contains(name) || name.as_str().starts_with("x-amz-meta-")
}

pub fn extract_metadata(headers: &HeaderMap) -> S3Result<BTreeMap<String, String>> {
    let mut metadata = BTreeMap::new();
    for (name, value) in headers.iter().filter(|(name, _)| is_stored(name)) {
        let mut text = String::from_utf8(value.as_bytes().to_vec())
            .map_err(|_| s3_error!(InvalidArgument, "{name} is {value:?}; expected UTF-8"))?;
        if name == header::CONTENT_ENCODING {
            // s3s has decoded aws-chunked.
            let encodings = text.split(',').filter(|encoding| encoding.trim() != "aws-chunked");
            text = encodings.collect::<Vec<_>>().join(",").trim().to_owned();
            if text.is_empty() {
                continue;
            }
        }
        metadata.insert(name.to_string(), text);
    }
    Ok(metadata)
}

/// Omits entries that are not stored headers, because other applications can write records too.
pub fn build_headers(metadata: &BTreeMap<String, String>) -> HeaderMap {
    let mut headers: HeaderMap = metadata
        .iter()
        .filter_map(|(name, value)| {
            Some((name.parse().ok()?, HeaderValue::from_bytes(value.as_bytes()).ok()?))
        })
        .filter(|(name, _)| is_stored(name))
        .collect();
    headers.entry(header::CONTENT_TYPE).or_insert(HeaderValue::from_static("binary/octet-stream"));
    headers
}
