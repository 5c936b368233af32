//! Rejects a request that is unsigned, or that has a part whose meaning the gateway would ignore.
//!
//! s3s runs a request with an unknown subresource as its method's default operation, such as a put or a delete. Each
//! operation therefore lists what it understands, and everything else is `NotImplemented`.

use http::uri::Authority;
use http::{HeaderMap, HeaderValue, Uri, header};
use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::Credentials;
use s3s::{S3Result, s3_error};

use crate::signature_times::check_signature_times;
use crate::xml::XmlBody;

/// Names in lower case, separated by spaces. A final `*` matches any suffix.
type Names = &'static str;

/// These authenticate a request or describe its client. They can be headers or parameters.
const COMMON_NAMES: Names = "x-id x-amz-algorithm x-amz-credential x-amz-date x-amz-expires x-amz-signedheaders \
    x-amz-signature x-amz-security-token x-amz-content-sha256 x-amz-user-agent x-amz-api-version x-amz-te \
    x-amz-request-payer x-amz-checksum-mode x-amz-sdk-checksum-algorithm awsaccesskeyid signature expires";
/// Only these headers can change what an operation does.
const SIGNIFICANT_HEADERS: Names = "x-amz-* if-* range content-range";
const CHECKSUM_HEADERS: Names = "x-amz-checksum-crc32 x-amz-checksum-crc32c x-amz-checksum-crc64nvme x-amz-checksum-sha1 x-amz-checksum-sha256";
const STREAM_HEADERS: Names = "x-amz-decoded-content-length x-amz-trailer";
const OBJECT_HEADERS: Names = "x-amz-meta-* x-amz-acl x-amz-storage-class x-amz-checksum-algorithm";
const CONDITION_HEADERS: Names = "if-match if-none-match";
const SOURCE_HEADERS: Names = "x-amz-copy-source x-amz-copy-source-if-match x-amz-copy-source-if-none-match \
    x-amz-copy-source-if-modified-since x-amz-copy-source-if-unmodified-since";

/// A shorter subdomain, as in `s3.localhost`, cannot name a bucket.
const MIN_BUCKET_NAME_BYTES: usize = 3;

pub struct RequestFilter;

#[async_trait::async_trait]
impl S3Access for RequestFilter {
    async fn check(&self, context: &mut S3AccessContext<'_>) -> S3Result<()> {
        let xml_body = context.extensions_mut().remove();
        check_request(
            context.s3_op().name(),
            context.credentials(),
            context.uri(),
            context.headers(),
            xml_body,
        )
    }
}

pub fn check_request(
    operation: &str,
    credentials: Option<&Credentials>,
    uri: &Uri,
    headers: &HeaderMap,
    xml_body: Option<XmlBody>,
) -> S3Result<()> {
    if credentials.is_none() {
        return Err(s3_error!(AccessDenied, "the request has no signature"));
    }
    let query = uri.query().unwrap_or_default();
    check_signature_times(query, headers)?;
    check_signed_headers(query, headers)?;
    check_host(headers)?;
    check_names(operation, query, headers)?;
    xml_body.map_or(Ok(()), |body| body.check_content(operation, headers))
}

/// s3s verifies only the headers that a version 4 signature lists, so an added `x-amz-copy-source` would turn a presigned
/// put into a copy. A version 2 signature has no list, and covers every `x-amz-*` header.
fn check_signed_headers(query: &str, headers: &HeaderMap) -> S3Result<()> {
    let mut lists: Vec<String> = form_urlencoded::parse(query.as_bytes())
        .filter(|(name, _)| name == "X-Amz-SignedHeaders")
        .map(|(_, list)| list.into_owned())
        .collect();
    for authorization in headers.get_all(header::AUTHORIZATION) {
        let text = String::from_utf8_lossy(authorization.as_bytes());
        let remainders = text.split("SignedHeaders=").skip(1);
        lists.extend(remainders.filter_map(|remainder| remainder.split(',').next()).map(str::to_owned));
    }
    for name in headers.keys().map(|name| name.as_str()) {
        let is_signed = lists.iter().all(|list| list.split(';').any(|signed_name| signed_name == name));
        if !is_signed && name.starts_with("x-amz-") && !contains_name(COMMON_NAMES, name) {
            return Err(s3_error!(AccessDenied, "the signature does not cover the header {name}"));
        }
    }
    Ok(())
}

/// Every `BUCKET.localhost` and `BUCKET.localhost.localdomain` resolves to loopback, and s3s would take the first
/// component of the key for the bucket.
fn check_host(headers: &HeaderMap) -> S3Result<()> {
    let authority = headers.get(header::HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    let host = authority.as_ref().map_or("", Authority::host).to_ascii_lowercase();
    let subdomain = host.trim_end_matches('.').trim_end_matches(".localdomain").strip_suffix(".localhost");
    if subdomain.is_some_and(|subdomain| subdomain.len() >= MIN_BUCKET_NAME_BYTES) {
        return Err(s3_error!(
            NotImplemented,
            "Host is {host:?}; expected a path-style URL, with the bucket in the path"
        ));
    }
    Ok(())
}

/// Returns the query parameters, which are case-sensitive, and the headers that `operation` evaluates.
fn find_supported_names(operation: &str) -> Option<(Names, &'static [Names])> {
    Some(match operation {
        "CreateBucket" => ("", &["x-amz-acl x-amz-bucket-object-lock-enabled", CHECKSUM_HEADERS]),
        "DeleteBucket" | "HeadBucket" => ("", &[]),
        "GetBucketLocation" => ("location", &[]),
        "GetBucketVersioning" => ("versioning", &[]),
        "PutBucketVersioning" => ("versioning", &[CHECKSUM_HEADERS]),
        "GetBucketLifecycleConfiguration" | "DeleteBucketLifecycle" => ("lifecycle", &[]),
        "PutBucketLifecycleConfiguration" => ("lifecycle", &[CHECKSUM_HEADERS]),
        "ListBuckets" => ("prefix max-buckets continuation-token", &[]),
        "GetObject" | "HeadObject" => (
            "versionId response-cache-control response-content-disposition response-content-encoding \
             response-content-language response-content-type response-expires",
            &[CONDITION_HEADERS, "if-modified-since if-unmodified-since if-range range"],
        ),
        "PutObject" => ("", &[OBJECT_HEADERS, CONDITION_HEADERS, CHECKSUM_HEADERS, STREAM_HEADERS]),
        "CopyObject" => (
            "",
            &[
                OBJECT_HEADERS,
                CONDITION_HEADERS,
                SOURCE_HEADERS,
                "x-amz-metadata-directive x-amz-tagging-directive",
            ],
        ),
        "DeleteObject" => ("versionId", &["if-match"]),
        "DeleteObjects" => ("delete", &[CHECKSUM_HEADERS]),
        "ListObjects" => ("prefix delimiter encoding-type max-keys marker", &[]),
        "ListObjectsV2" => (
            "list-type prefix delimiter encoding-type max-keys continuation-token start-after fetch-owner",
            &[],
        ),
        "ListObjectVersions" => {
            ("versions prefix delimiter encoding-type max-keys key-marker version-id-marker", &[])
        }
        "ListMultipartUploads" => {
            ("uploads prefix delimiter encoding-type max-uploads key-marker upload-id-marker", &[])
        }
        "CreateMultipartUpload" => ("uploads", &[OBJECT_HEADERS, "x-amz-checksum-type"]),
        "UploadPart" => ("uploadId partNumber", &[CHECKSUM_HEADERS, STREAM_HEADERS]),
        "UploadPartCopy" => ("uploadId partNumber", &[SOURCE_HEADERS, "x-amz-copy-source-range"]),
        "CompleteMultipartUpload" => ("uploadId", &[CONDITION_HEADERS, "x-amz-checksum-type"]),
        "AbortMultipartUpload" => ("uploadId", &[]),
        "ListParts" => ("uploadId max-parts part-number-marker", &[]),
        _ => return None,
    })
}

fn contains_name(names: Names, name: &str) -> bool {
    names
        .split_whitespace()
        .any(|pattern| pattern.strip_suffix('*').map_or(pattern == name, |prefix| name.starts_with(prefix)))
}

fn is_value_supported(name: &str, value: &HeaderValue) -> bool {
    match name {
        "x-amz-acl" => value == "private" || value == "bucket-owner-full-control",
        "x-amz-bucket-object-lock-enabled" => value.as_bytes().eq_ignore_ascii_case(b"false"),
        "x-amz-checksum-type" => value == "COMPOSITE",
        "x-amz-metadata-directive" => value == "COPY" || value == "REPLACE",
        // s3s takes an empty header for an absent one.
        _ => !value.is_empty() || name.starts_with("x-amz-meta-") || name == "x-amz-storage-class",
    }
}

fn check_names(operation: &str, query: &str, headers: &HeaderMap) -> S3Result<()> {
    let (parameter_names, header_names) = find_supported_names(operation)
        .ok_or_else(|| s3_error!(NotImplemented, "{operation} is not supported"))?;
    for (name, value) in form_urlencoded::parse(query.as_bytes()) {
        // A presigned URL can repeat the headers that the request must have.
        let is_header = headers.get(&*name).is_some_and(|header| header.as_bytes() == value.as_bytes())
            && contains_name("x-amz-* content-*", &name.to_ascii_lowercase());
        if !is_header
            && !contains_name(parameter_names, &name)
            && !contains_name(COMMON_NAMES, &name.to_ascii_lowercase())
        {
            return Err(s3_error!(NotImplemented, "{operation} does not support the parameter {name:?}"));
        }
    }
    for (name, value) in headers.iter().map(|(name, value)| (name.as_str(), value)) {
        let is_supported =
            header_names.iter().any(|names| contains_name(names, name)) && is_value_supported(name, value);
        if !is_supported && contains_name(SIGNIFICANT_HEADERS, name) && !contains_name(COMMON_NAMES, name) {
            return Err(s3_error!(
                NotImplemented,
                "{operation} does not support the header {name} with this value"
            ));
        }
    }
    Ok(())
}
