//! The HTTP headers that a record stores as its metadata.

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
