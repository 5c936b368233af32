//! Gets, puts, copies and deletes objects.

use std::ops::Range as ByteRange;

use futures_util::{StreamExt, stream};
use http::{HeaderMap, header};
use s3s::dto::{self, *};
use s3s::{S3Error, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};
use zonemeta_protocol::limits::{MAX_BATCH_ITEMS, validate_range};
use zonemeta_protocol::{ErrorCode, Mutation, Record};

use crate::body::{ExpectedChecksums, store_body};
use crate::conditions::{ReadConditions, WriteCondition, is_range_current};
use crate::conversion::{
    convert_error, convert_io_error, convert_time, format_etag, format_version_id, parse_version_id,
};
use crate::gateway::Gateway;
use crate::headers::{build_headers, extract_metadata};

const CONCURRENT_DELETE_COUNT: usize = 32;

/// Builds the [`ReadConditions`] of a `CopyObjectInput` or an `UploadPartCopyInput`.
macro_rules! extract_source_conditions {
    ($input:expr) => {
        $crate::conditions::ReadConditions {
            if_match: $input.copy_source_if_match,
            if_none_match: $input.copy_source_if_none_match,
            if_modified_since: $input.copy_source_if_modified_since,
            if_unmodified_since: $input.copy_source_if_unmodified_since,
        }
    };
}
pub(crate) use extract_source_conditions;

fn format_http_date(time: &Timestamp) -> S3Result<String> {
    let mut text = Vec::new();
    time.format(TimestampFormat::HttpDate, &mut text)
        .map_err(|error| s3_error!(InvalidRequest, "response-expires is not an HTTP date: {error}"))?;
    Ok(String::from_utf8_lossy(&text).into_owned())
}

fn build_marker_error(marker: &Record, has_version_id: bool) -> S3Result<S3Error> {
    let code = if has_version_id { S3ErrorCode::MethodNotAllowed } else { S3ErrorCode::NoSuchKey };
    let mut error = S3Error::with_message(code, format!("version {} is a delete marker", marker.version));
    // These replace the headers that s3s has set.
    let headers = [
        (header::CONTENT_TYPE, "application/xml".to_owned()),
        (header::LAST_MODIFIED, format_http_date(&convert_time(marker.modified_at))?),
        (s3s::header::X_AMZ_DELETE_MARKER, "true".to_owned()),
        (s3s::header::X_AMZ_VERSION_ID, marker.version.to_string()),
    ];
    error.set_headers(HeaderMap::from_iter(
        headers.map(|(name, value)| (name, value.parse().expect("the value is ASCII"))),
    ));
    Ok(error)
}

impl Gateway {
    /// Returns a record and its version ID.
    async fn fetch_record(
        &self,
        bucket: &str,
        key: &str,
        version_id: Option<&str>,
        conditions: ReadConditions,
    ) -> S3Result<(Record, Option<String>)> {
        let is_versioned = self.open_bucket(bucket).await?;
        let version = parse_version_id(version_id, is_versioned)?;
        let mut result = match version {
            None => self.client.get_object(bucket, key).await,
            Some(version) => self.client.get_version(bucket, key, version).await,
        };
        // This read is slower, and a node of 0.3.0 refuses it.
        if is_versioned && result.as_ref().is_err_and(|error| error.code == ErrorCode::NoSuchKey) {
            match self.client.get_record_or_marker(bucket, key, version).await {
                Ok((marker, true)) => return Err(build_marker_error(&marker, version.is_some())?),
                Err(error) if error.code == ErrorCode::InvalidArgument => {}
                later_result => result = later_result.map(|(record, _)| record),
            }
        }
        let record = result.map_err(|error| match (error.code, version) {
            (ErrorCode::NoSuchKey, Some(version)) => {
                s3_error!(NoSuchVersion, "version {version} does not exist")
            }
            _ => convert_error(error),
        })?;
        conditions.check_record(&record)?;
        let version_id = format_version_id(record.version, is_versioned);
        Ok((record, version_id))
    }

    /// Also returns the name of the source's bucket.
    pub async fn fetch_copy_source(
        &self,
        source: CopySource,
        conditions: ReadConditions,
    ) -> S3Result<(String, Record, Option<String>)> {
        let CopySource::Bucket { bucket, key, version_id } = source else {
            return Err(s3_error!(NotImplemented, "x-amz-copy-source is an ARN; expected bucket/key"));
        };
        let result = self.fetch_record(&bucket, &key, version_id.as_deref(), conditions).await;
        result.map(|(record, version_id)| (bucket.into(), record, version_id)).map_err(|error| {
            match error.code() {
                S3ErrorCode::NotModified => s3_error!(PreconditionFailed, "the copy source is not modified"),
                S3ErrorCode::MethodNotAllowed => {
                    s3_error!(InvalidRequest, "the copy source is a delete marker")
                }
                _ => error,
            }
        })
    }

    /// The grace period keeps the blobs readable, even if the record is replaced meanwhile.
    pub fn open_body(&self, bucket: &str, record: &Record, range: ByteRange<u64>) -> S3Result<StreamingBlob> {
        self.blobs
            .read_range(bucket, &record.content.locations, range)
            .map(StreamingBlob::wrap)
            .map_err(convert_io_error)
    }

    pub async fn handle_get_object(
        &self,
        input: GetObjectInput,
        headers: &HeaderMap,
    ) -> S3Result<S3Response<GetObjectOutput>> {
        let GetObjectInput { if_match, if_none_match, if_modified_since, if_unmodified_since, .. } = input;
        let conditions = ReadConditions { if_match, if_none_match, if_modified_since, if_unmodified_since };
        let (record, version_id) =
            self.fetch_record(&input.bucket, &input.key, input.version_id.as_deref(), conditions).await?;
        let size = record.content.size;
        let requested_range =
            input.range.filter(|_| is_range_current(headers.get(header::IF_RANGE), &record));
        let range = requested_range.map_or(Ok(0..size), |range| range.check(size))?;
        let is_partial = requested_range.is_some() && !range.is_empty();
        let output = GetObjectOutput {
            accept_ranges: Some("bytes".to_owned()),
            content_length: Some((range.end - range.start) as i64),
            content_range: is_partial.then(|| format!("bytes {}-{}/{size}", range.start, range.end - 1)),
            e_tag: Some(format_etag(&record.content.checksum)),
            last_modified: Some(convert_time(record.modified_at)),
            version_id,
            body: Some(self.open_body(&input.bucket, &record, range)?),
            ..Default::default()
        };
        let mut headers = build_headers(&record.content.metadata);
        // s3s sets the headers that the query overrides, but these would replace them.
        for (name, is_overridden) in [
            (header::CACHE_CONTROL, input.response_cache_control.is_some()),
            (header::CONTENT_DISPOSITION, input.response_content_disposition.is_some()),
            (header::CONTENT_ENCODING, input.response_content_encoding.is_some()),
            (header::CONTENT_LANGUAGE, input.response_content_language.is_some()),
            (header::CONTENT_TYPE, input.response_content_type.is_some()),
            (header::EXPIRES, input.response_expires.is_some()),
        ] {
            if is_overridden {
                headers.remove(name);
            }
        }
        Ok(S3Response::with_headers(output, headers))
    }

    /// Drops the body of a get, which opens no file until it is read.
    pub async fn handle_head_object(
        &self,
        input: HeadObjectInput,
        headers: &HeaderMap,
    ) -> S3Result<S3Response<HeadObjectOutput>> {
        let get = GetObjectInput {
            bucket: input.bucket,
            key: input.key,
            version_id: input.version_id,
            range: input.range,
            if_match: input.if_match,
            if_none_match: input.if_none_match,
            if_modified_since: input.if_modified_since,
            if_unmodified_since: input.if_unmodified_since,
            ..Default::default()
        };
        let mut response = self.handle_get_object(get, headers).await?;
        // s3s applies the overrides of the query only to a get.
        let expires = input.response_expires.as_ref().map(format_http_date).transpose()?;
        for (name, value) in [
            (header::CACHE_CONTROL, input.response_cache_control),
            (header::CONTENT_DISPOSITION, input.response_content_disposition),
            (header::CONTENT_ENCODING, input.response_content_encoding),
            (header::CONTENT_LANGUAGE, input.response_content_language),
            (header::CONTENT_TYPE, input.response_content_type),
            (header::EXPIRES, expires),
        ] {
            let Some(value) = value else { continue };
            let invalid_value =
                |_| s3_error!(InvalidRequest, "response-{name} is {value:?}; expected a header value");
            let value = value.parse().map_err(invalid_value)?;
            response.headers.insert(name, value);
        }
        Ok(response.map_output(|output| HeadObjectOutput {
            accept_ranges: output.accept_ranges,
            content_length: output.content_length,
            content_range: output.content_range,
            e_tag: output.e_tag,
            last_modified: output.last_modified,
            version_id: output.version_id,
            ..Default::default()
        }))
    }

    pub async fn handle_put_object(&self, request: S3Request<PutObjectInput>) -> S3Result<PutObjectOutput> {
        let checksums = ExpectedChecksums::from_request(&request);
        let S3Request { input, headers, .. } = request;
        let (condition, metadata) = (WriteCondition::from_headers(&headers)?, extract_metadata(&headers)?);
        self.register_bucket(&input.bucket).await?;
        let (blob, mut content) = store_body(&self.blobs, &input.bucket, input.body, checksums).await?;
        content.metadata = metadata;
        let e_tag = Some(format_etag(&content.checksum));
        let target = self.build_target(&input.bucket, &input.key, condition).await?;
        let version_id = self.committer.commit_record(target, Mutation::Put(content), Some(blob)).await?;
        Ok(PutObjectOutput { e_tag, version_id, ..Default::default() })
    }

    /// Copies the bytes, because zonemeta tracks references per key: a shared blob would become garbage
    /// when either key released it.
    pub async fn handle_copy_object(
        &self,
        request: S3Request<CopyObjectInput>,
    ) -> S3Result<CopyObjectOutput> {
        let S3Request { input, headers, .. } = request;
        let condition = WriteCondition::from_headers(&headers)?;
        self.register_bucket(&input.bucket).await?;
        let (source_bucket, source, copy_source_version_id) =
            self.fetch_copy_source(input.copy_source, extract_source_conditions!(input)).await?;
        let body = self.open_body(&source_bucket, &source, 0..source.content.size)?;
        let (blob, mut content) =
            store_body(&self.blobs, &input.bucket, Some(body), Default::default()).await?;
        content.metadata = match input.metadata_directive.as_ref().map(MetadataDirective::as_str) {
            Some(MetadataDirective::REPLACE) => extract_metadata(&headers)?,
            _ => source.content.metadata,
        };
        let result = CopyObjectResult { e_tag: Some(format_etag(&content.checksum)), ..Default::default() };
        let target = self.build_target(&input.bucket, &input.key, condition).await?;
        let version_id = self.committer.commit_record(target, Mutation::Put(content), Some(blob)).await?;
        Ok(CopyObjectOutput {
            copy_object_result: Some(result),
            copy_source_version_id,
            version_id,
            ..Default::default()
        })
    }

    /// Deletes no bytes: zonemeta lists them as garbage after the grace period.
    async fn delete_key(
        &self,
        bucket: &str,
        is_versioned: bool,
        object: ObjectIdentifier,
        condition: WriteCondition,
    ) -> S3Result<DeletedObject> {
        let version = parse_version_id(object.version_id.as_deref(), is_versioned)?;
        let is_conditional = !matches!(condition, WriteCondition::None);
        if (version.is_some() && is_conditional)
            || object.size.is_some()
            || object.last_modified_time.is_some()
        {
            return Err(s3_error!(
                NotImplemented,
                "a delete takes either a version ID or a condition on the ETag"
            ));
        }
        let target = self.build_target(bucket, &object.key, condition).await?;
        let mutation = version.map_or(Mutation::Delete, |version| Mutation::DeleteVersion { version });
        let committed = self.committer.commit_write(target, mutation, None).await?;
        let marker_id = match version {
            Some(version) => format_version_id(version, committed.is_marker_deleted),
            None => format_version_id(committed.version, is_versioned),
        };
        Ok(DeletedObject {
            key: Some(object.key),
            version_id: object.version_id,
            delete_marker: marker_id.is_some().then_some(true),
            delete_marker_version_id: marker_id,
        })
    }

    pub async fn handle_delete_object(&self, input: DeleteObjectInput) -> S3Result<DeleteObjectOutput> {
        let object = ObjectIdentifier { key: input.key, version_id: input.version_id, ..Default::default() };
        let condition = input.if_match.map_or(WriteCondition::None, WriteCondition::IfMatch);
        let is_versioned = self.open_bucket(&input.bucket).await?;
        let deleted = self.delete_key(&input.bucket, is_versioned, object, condition).await?;
        Ok(DeleteObjectOutput {
            delete_marker: deleted.delete_marker,
            version_id: deleted.delete_marker_version_id.or(deleted.version_id),
            ..Default::default()
        })
    }

    pub async fn handle_delete_objects(
        &self,
        bucket: &str,
        deletion: Delete,
    ) -> S3Result<DeleteObjectsOutput> {
        let Delete { objects, quiet } = deletion;
        validate_range("the object count", objects.len(), 1, MAX_BATCH_ITEMS).map_err(convert_error)?;
        let is_versioned = self.open_bucket(bucket).await?;
        let deletions = stream::iter(objects).map(|object| async move {
            let etag = object.e_tag.clone().map(|etag| match etag.as_strong() {
                Some("*") => ETagCondition::Any,
                _ => ETagCondition::ETag(etag),
            });
            let condition = etag.map_or(WriteCondition::None, WriteCondition::IfMatch);
            self.delete_key(bucket, is_versioned, object.clone(), condition).await.map_err(|error| {
                dto::Error {
                    code: Some(error.code().as_str().to_owned()),
                    message: error.message().map(str::to_owned),
                    key: Some(object.key),
                    version_id: object.version_id,
                }
            })
        });
        let mut results = deletions.buffered(CONCURRENT_DELETE_COUNT);
        let (mut deleted, mut errors) = (Vec::new(), Vec::new());
        while let Some(result) = results.next().await {
            match result {
                Ok(object) => deleted.push(object),
                Err(error) => errors.push(error),
            }
        }
        let deleted = (quiet != Some(true)).then_some(deleted);
        Ok(DeleteObjectsOutput { deleted, errors: Some(errors), ..Default::default() })
    }
}
