//! Lists objects, versions and uploads.
//!
//! `ListObjectsV2` passes zonemeta's continuation token through. The other listings resume from the last entry
//! of a page, so they follow the tokens of empty pages until they have an entry.

use s3s::dto::*;
use s3s::{S3Result, s3_error};
use zonemeta_protocol::limits::MAX_PAGE_ENTRIES;
use zonemeta_protocol::{ListObjects, ListUploads, ListVersions, ObjectSummary};

use crate::conversion::{
    NULL_VERSION_ID, convert_error, convert_time, format_etag, format_version_id, parse_integer,
};
use crate::gateway::Gateway;

/// Lowers a size above the limit, as S3 does.
pub fn parse_page_size(parameter: &str, size: Option<i32>) -> S3Result<u32> {
    let Some(size) = size else { return Ok(MAX_PAGE_ENTRIES) };
    let size = u32::try_from(size)
        .map_err(|_| s3_error!(InvalidArgument, "{parameter} is {size}; expected at least 0"))?;
    Ok(size.min(MAX_PAGE_ENTRIES))
}

fn parse_id_marker(parameter: &str, marker: Option<&str>) -> S3Result<Option<u64>> {
    let marker = marker.filter(|&marker| !marker.is_empty() && marker != NULL_VERSION_ID);
    marker.map(|marker| parse_integer(parameter, marker)).transpose()
}

/// The parameters that all listings have.
struct Query {
    request: ListObjects,
    encoding_type: Option<EncodingType>,
}

/// Builds the [`Query`] of a listing's input, which names its start key `$start` and its page size `$size`.
macro_rules! parse_query {
    ($input:ident, $start:ident, $size:ident) => {
        Query {
            request: ListObjects {
                bucket: $input.bucket.clone(),
                prefix: $input.prefix.unwrap_or_default(),
                delimiter: $input.delimiter.unwrap_or_default(),
                start_after: $input.$start.unwrap_or_default(),
                max_keys: Some(parse_page_size(&stringify!($size).replace('_', "-"), $input.$size)?),
                continuation_token: None,
            },
            encoding_type: $input.encoding_type.filter(|encoding| encoding.as_str() == EncodingType::URL),
        }
    };
}

/// Evaluates to the first page of `$client.$method($request)` that has an entry or is the last. `$listing` is
/// the `ListObjects` within `$request`.
macro_rules! fetch_nonempty_page {
    ($client:expr, $method:ident, $request:ident, $listing:expr, $entries:ident) => {
        loop {
            let page = $client.$method($request.clone()).await.map_err(convert_error)?;
            if !page.$entries.is_empty()
                || !page.common_prefixes.is_empty()
                || page.next_continuation_token.is_none()
            {
                break page;
            }
            $listing.continuation_token = page.next_continuation_token;
        }
    };
}

impl Query {
    fn encode_key(&self, key: &str) -> Option<String> {
        Some(if self.encoding_type.is_some() {
            // S3 leaves slashes as they are, and boto3 does not decode the `Prefix` of `ListObjects`.
            urlencoding::encode(key).replace("%2F", "/")
        } else {
            key.to_owned()
        })
    }

    fn encode_nonempty_key(&self, key: &str) -> Option<String> {
        self.encode_key(key).filter(|key| !key.is_empty())
    }

    fn get_page_size(&self) -> Option<i32> {
        self.request.max_keys.map(|size| size as i32)
    }

    fn convert_prefixes(&self, prefixes: &[String]) -> Option<CommonPrefixList> {
        Some(prefixes.iter().map(|prefix| CommonPrefix { prefix: self.encode_key(prefix) }).collect())
    }

    fn convert_objects(&self, objects: &[ObjectSummary]) -> Option<ObjectList> {
        let objects = objects.iter().map(|object| Object {
            key: self.encode_key(&object.key),
            size: Some(object.size as i64),
            e_tag: Some(format_etag(&object.checksum)),
            last_modified: Some(convert_time(object.modified_at)),
            ..Default::default()
        });
        Some(objects.collect())
    }

    /// Returns the key and the ID that the next page starts after. `last_entry` has both for the page's last
    /// entry that is not a common prefix.
    fn build_next_markers(
        &self,
        is_truncated: bool,
        last_entry: Option<(&String, Option<String>)>,
        prefixes: &[String],
    ) -> (Option<String>, Option<String>) {
        let last = last_entry.max(prefixes.last().map(|prefix| (prefix, None))).filter(|_| is_truncated);
        last.map_or((None, None), |(key, id)| (self.encode_key(key), id))
    }
}

impl Gateway {
    pub async fn handle_list_objects_v2(&self, input: ListObjectsV2Input) -> S3Result<ListObjectsV2Output> {
        let query = parse_query!(input, start_after, max_keys);
        let continuation_token = input.continuation_token.clone().filter(|token| !token.is_empty());
        let request = ListObjects { continuation_token, ..query.request.clone() };
        let page = self.client.list_objects(request).await.map_err(convert_error)?;
        Ok(ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: query.encode_key(&query.request.prefix),
            delimiter: query.encode_nonempty_key(&query.request.delimiter),
            start_after: query.encode_nonempty_key(&query.request.start_after),
            max_keys: query.get_page_size(),
            key_count: Some((page.objects.len() + page.common_prefixes.len()) as i32),
            contents: query.convert_objects(&page.objects),
            common_prefixes: query.convert_prefixes(&page.common_prefixes),
            is_truncated: Some(page.next_continuation_token.is_some()),
            continuation_token: input.continuation_token,
            next_continuation_token: page.next_continuation_token,
            encoding_type: query.encoding_type,
            ..Default::default()
        })
    }

    pub async fn handle_list_objects(&self, input: ListObjectsInput) -> S3Result<ListObjectsOutput> {
        let query = parse_query!(input, marker, max_keys);
        let mut request = query.request.clone();
        let page = fetch_nonempty_page!(self.client, list_objects, request, request, objects);
        let is_truncated = page.next_continuation_token.is_some();
        let last_entry = page.objects.last().map(|object| (&object.key, None));
        Ok(ListObjectsOutput {
            name: Some(input.bucket),
            prefix: query.encode_key(&request.prefix),
            delimiter: query.encode_nonempty_key(&request.delimiter),
            marker: query.encode_key(&request.start_after),
            max_keys: query.get_page_size(),
            contents: query.convert_objects(&page.objects),
            common_prefixes: query.convert_prefixes(&page.common_prefixes),
            is_truncated: Some(is_truncated),
            next_marker: query.build_next_markers(is_truncated, last_entry, &page.common_prefixes).0,
            encoding_type: query.encoding_type,
            ..Default::default()
        })
    }

    pub async fn handle_list_versions(
        &self,
        input: ListObjectVersionsInput,
    ) -> S3Result<ListObjectVersionsOutput> {
        let query = parse_query!(input, key_marker, max_keys);
        let is_versioned = self.open_bucket(&input.bucket).await?;
        let format_id =
            |version| format_version_id(version, is_versioned).or(Some(NULL_VERSION_ID.to_owned()));
        let start_after_version = parse_id_marker("version-id-marker", input.version_id_marker.as_deref())?;
        let mut request =
            ListVersions { listing: query.request.clone(), start_after_version, include_content: false };
        let page = fetch_nonempty_page!(self.client, list_versions, request, request.listing, versions);
        let is_truncated = page.next_continuation_token.is_some();
        let last_entry = page.versions.last().map(|entry| (&entry.key, format_id(entry.record.version)));
        let (next_key_marker, next_version_id_marker) =
            query.build_next_markers(is_truncated, last_entry, &page.common_prefixes);
        let (mut versions, mut delete_markers) = (Vec::new(), Vec::new());
        for entry in &page.versions {
            let (key, version_id) = (query.encode_key(&entry.key), format_id(entry.record.version));
            let (is_latest, last_modified) =
                (Some(entry.is_latest), Some(convert_time(entry.record.modified_at)));
            if entry.is_delete_marker {
                delete_markers.push(DeleteMarkerEntry {
                    key,
                    version_id,
                    is_latest,
                    last_modified,
                    owner: None,
                });
            } else {
                let content = &entry.record.content;
                let (size, e_tag) = (Some(content.size as i64), Some(format_etag(&content.checksum)));
                versions.push(ObjectVersion {
                    key,
                    version_id,
                    is_latest,
                    last_modified,
                    size,
                    e_tag,
                    ..Default::default()
                });
            }
        }
        Ok(ListObjectVersionsOutput {
            name: Some(input.bucket),
            prefix: query.encode_key(&query.request.prefix),
            delimiter: query.encode_nonempty_key(&query.request.delimiter),
            key_marker: query.encode_key(&query.request.start_after),
            version_id_marker: input.version_id_marker,
            max_keys: query.get_page_size(),
            versions: Some(versions),
            delete_markers: Some(delete_markers),
            common_prefixes: query.convert_prefixes(&page.common_prefixes),
            is_truncated: Some(is_truncated),
            next_key_marker,
            next_version_id_marker,
            encoding_type: query.encoding_type,
            ..Default::default()
        })
    }

    pub async fn handle_list_uploads(
        &self,
        input: ListMultipartUploadsInput,
    ) -> S3Result<ListMultipartUploadsOutput> {
        let query = parse_query!(input, key_marker, max_uploads);
        let start_after_upload_id = parse_id_marker("upload-id-marker", input.upload_id_marker.as_deref())?;
        let mut request = ListUploads { listing: query.request.clone(), start_after_upload_id };
        let page = fetch_nonempty_page!(self.client, list_uploads, request, request.listing, uploads);
        let is_truncated = page.next_continuation_token.is_some();
        let last_entry = page.uploads.last().map(|upload| (&upload.key, Some(upload.upload_id.to_string())));
        let (next_key_marker, next_upload_id_marker) =
            query.build_next_markers(is_truncated, last_entry, &page.common_prefixes);
        let uploads = page.uploads.iter().map(|upload| MultipartUpload {
            key: query.encode_key(&upload.key),
            upload_id: Some(upload.upload_id.to_string()),
            initiated: Some(convert_time(upload.created_at)),
            ..Default::default()
        });
        Ok(ListMultipartUploadsOutput {
            bucket: Some(input.bucket),
            prefix: query.encode_key(&query.request.prefix),
            delimiter: query.encode_nonempty_key(&query.request.delimiter),
            key_marker: query.encode_key(&query.request.start_after),
            upload_id_marker: input.upload_id_marker,
            max_uploads: query.get_page_size(),
            uploads: Some(uploads.collect()),
            common_prefixes: query.convert_prefixes(&page.common_prefixes),
            is_truncated: Some(is_truncated),
            next_key_marker,
            next_upload_id_marker,
            encoding_type: query.encoding_type,
            ..Default::default()
        })
    }
}
