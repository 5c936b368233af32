//! Multipart uploads. Each part is one blob, and a completion copies no bytes.

use s3s::dto::{self, *};
use s3s::{S3Request, S3Result, s3_error};
use zonemeta_protocol::{
    ListParts, Mutation, ObjectContent, Part, PartReference, UploadCompletion, WriteTarget,
};

use crate::body::{ExpectedChecksums, store_body};
use crate::conditions::WriteCondition;
use crate::conversion::{build_multipart_checksum, convert_error, format_etag};
use crate::gateway::Gateway;
use crate::headers::extract_metadata;
use crate::listing::parse_page_size;
use crate::objects::extract_source_conditions;
use crate::xml::filter_xml_key;

fn parse_upload_id(text: &str) -> S3Result<u64> {
    text.parse().map_err(|_| s3_error!(NoSuchUpload, "uploadId is {text:?}; expected an integer"))
}

fn parse_part_number(parameter: &str, number: i32) -> S3Result<u32> {
    number.try_into().map_err(|_| {
        s3_error!(InvalidArgument, "{parameter} is {number}; expected at most 10000, and not negative")
    })
}

fn parse_part_references(upload: Option<CompletedMultipartUpload>) -> S3Result<Vec<PartReference>> {
    let mut references: Vec<PartReference> = Vec::new();
    for part in upload.and_then(|upload| upload.parts).unwrap_or_default() {
        let part_number = parse_part_number("PartNumber", part.part_number.unwrap_or(0))?;
        if let Some(previous) =
            references.last().map(|part| part.part_number).filter(|&last| last >= part_number)
        {
            return Err(s3_error!(
                InvalidPartOrder,
                "part {part_number} follows part {previous}; expected ascending order"
            ));
        }
        let checksum = part.e_tag.and_then(|etag| etag.value().parse().ok());
        let checksum =
            checksum.ok_or_else(|| s3_error!(InvalidPart, "part {part_number} has no valid ETag"))?;
        references.push(PartReference { part_number, checksum });
    }
    Ok(references)
}

impl Gateway {
    pub async fn handle_create_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> S3Result<CreateMultipartUploadOutput> {
        let CreateMultipartUploadInput { bucket, key, .. } = request.input;
        let mutation = Mutation::CreateUpload { metadata: extract_metadata(&request.headers)? };
        let upload_id =
            self.committer.commit_write(WriteTarget::new(&bucket, &key), mutation, None).await?.version;
        let (bucket, key, upload_id) = (Some(bucket), filter_xml_key(key), Some(upload_id.to_string()));
        Ok(CreateMultipartUploadOutput { bucket, key, upload_id, ..Default::default() })
    }

    async fn store_part(
        &self,
        target: WriteTarget,
        upload_id: &str,
        part_number: i32,
        body: Option<StreamingBlob>,
        checksums: ExpectedChecksums,
    ) -> S3Result<ETag> {
        let (upload_id, part_number) =
            (parse_upload_id(upload_id)?, parse_part_number("partNumber", part_number)?);
        self.register_bucket(&target.bucket).await?;
        let (blob, ObjectContent { size, checksum, locations, .. }) =
            store_body(&self.blobs, &target.bucket, body, checksums).await?;
        let etag = format_etag(&checksum);
        let part = Box::new(Part { part_number, size, checksum, locations });
        self.committer.commit_write(target, Mutation::PutPart { upload_id, part }, Some(blob)).await?;
        Ok(etag)
    }

    pub async fn handle_upload_part(
        &self,
        request: S3Request<UploadPartInput>,
    ) -> S3Result<UploadPartOutput> {
        let (checksums, input) = (ExpectedChecksums::from_request(&request), request.input);
        let target = WriteTarget::new(input.bucket, input.key);
        let etag =
            self.store_part(target, &input.upload_id, input.part_number, input.body, checksums).await?;
        Ok(UploadPartOutput { e_tag: Some(etag), ..Default::default() })
    }

    pub async fn handle_copy_part(&self, input: UploadPartCopyInput) -> S3Result<UploadPartCopyOutput> {
        let (source_bucket, source, copy_source_version_id) =
            self.fetch_copy_source(input.copy_source, extract_source_conditions!(input)).await?;
        let size = source.content.size;
        let range = match input.copy_source_range.map(|text| (Range::parse(&text), text)) {
            None => 0..size,
            Some((Ok(Range::Int { first, last: Some(last) }), _)) if first <= last && last < size => {
                first..last + 1
            }
            Some((_, text)) => {
                return Err(s3_error!(
                    InvalidArgument,
                    "x-amz-copy-source-range is {text:?}; expected bytes=FIRST-LAST within {size} bytes"
                ));
            }
        };
        let (target, body) =
            (WriteTarget::new(input.bucket, input.key), self.open_body(&source_bucket, &source, range)?);
        let etag = self
            .store_part(target, &input.upload_id, input.part_number, Some(body), Default::default())
            .await?;
        let copy_part_result = Some(CopyPartResult { e_tag: Some(etag), ..Default::default() });
        Ok(UploadPartCopyOutput { copy_part_result, copy_source_version_id, ..Default::default() })
    }

    pub async fn handle_complete_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> S3Result<CompleteMultipartUploadOutput> {
        let CompleteMultipartUploadInput { bucket, key, upload_id, multipart_upload, .. } = request.input;
        let (upload_id, parts) = (parse_upload_id(&upload_id)?, parse_part_references(multipart_upload)?);
        let checksum = build_multipart_checksum(&parts);
        let e_tag = Some(format_etag(&checksum));
        self.register_bucket(&bucket).await?;
        let target =
            self.build_target(&bucket, &key, WriteCondition::from_headers(&request.headers)?).await?;
        let mutation = Mutation::CompleteUpload(Box::new(UploadCompletion { upload_id, parts, checksum }));
        let version_id = self.committer.commit_record(target, mutation, None).await?;
        Ok(CompleteMultipartUploadOutput {
            bucket: Some(bucket),
            key: filter_xml_key(key),
            e_tag,
            version_id,
            ..Default::default()
        })
    }

    pub async fn handle_abort_upload(
        &self,
        input: AbortMultipartUploadInput,
    ) -> S3Result<AbortMultipartUploadOutput> {
        let mutation = Mutation::AbortUpload { upload_id: parse_upload_id(&input.upload_id)? };
        self.committer.commit_write(WriteTarget::new(input.bucket, input.key), mutation, None).await?;
        Ok(Default::default())
    }

    pub async fn handle_list_parts(&self, input: ListPartsInput) -> S3Result<ListPartsOutput> {
        let max_parts = parse_page_size("max-parts", input.max_parts)?;
        let request = ListParts {
            bucket: input.bucket.clone(),
            key: input.key.clone(),
            upload_id: parse_upload_id(&input.upload_id)?,
            start_after_part_number: parse_part_number(
                "part-number-marker",
                input.part_number_marker.unwrap_or(0),
            )?,
            max_parts: Some(max_parts),
        };
        let page = self.client.list_parts(request).await.map_err(convert_error)?;
        let parts = page.parts.iter().map(|part| dto::Part {
            part_number: Some(part.part_number as i32),
            size: Some(part.size as i64),
            e_tag: Some(format_etag(&part.checksum)),
            ..Default::default()
        });
        Ok(ListPartsOutput {
            bucket: Some(input.bucket),
            key: filter_xml_key(input.key),
            upload_id: Some(input.upload_id),
            max_parts: Some(max_parts as i32),
            part_number_marker: input.part_number_marker,
            next_part_number_marker: page.parts.last().map(|part| part.part_number as i32),
            is_truncated: Some(page.is_truncated),
            parts: Some(parts.collect()),
            ..Default::default()
        })
    }
}
