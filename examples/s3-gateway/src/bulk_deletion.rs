//! Decodes `DeleteObjects` in place of s3s, which refuses the character references from U+10000 to U+FFFFF.
//!
//! The signature covers the body, so only a route, which runs after authentication, can rewrite them.

use http::{Extensions, HeaderMap, HeaderValue, Method, Uri, header};
use quick_xml::events::{BytesText, Event};
use quick_xml::{Reader, Writer};
use s3s::dto::Delete;
use s3s::route::S3Route;
use s3s::xml::{DeError, Deserialize, Deserializer, Serialize, Serializer};
use s3s::{Body, S3Error, S3Request, S3Response, S3Result, s3_error};

use crate::gateway::Gateway;
use crate::request_filter::check_request;
use crate::xml::read_xml_body;

pub struct BulkDeletionRoute(pub Gateway);

#[async_trait::async_trait]
impl S3Route for BulkDeletionRoute {
    fn is_match(&self, method: &Method, uri: &Uri, _: &HeaderMap, _: &mut Extensions) -> bool {
        let mut parameters = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
        method == Method::POST && parameters.any(|(name, _)| name == "delete") && parse_bucket(uri).is_some()
    }

    async fn check_access(&self, request: &mut S3Request<Body>) -> S3Result<()> {
        let (credentials, xml_body) = (request.credentials.as_ref(), request.extensions.remove());
        check_request("DeleteObjects", credentials, &request.uri, &request.headers, xml_body)
    }

    async fn call(&self, mut request: S3Request<Body>) -> S3Result<S3Response<Body>> {
        let bucket = parse_bucket(&request.uri).expect("is_match has parsed the path");
        // Reading `input` verifies `x-amz-content-sha256`.
        let deletion = decode_deletion(&read_xml_body(&mut request.input).await?)
            .map_err(|error| s3_error!(MalformedXML, "the body is not a valid Delete element: {error}"))?;
        let output = self.0.handle_delete_objects(&bucket, deletion).await?;
        let mut xml = Vec::new();
        let mut serializer = Serializer::new(&mut xml);
        serializer
            .decl()
            .and_then(|()| output.serialize(&mut serializer))
            .map_err(S3Error::internal_error)?;
        let mut response = S3Response::new(Body::from(xml));
        response.headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/xml"));
        Ok(response)
    }
}

/// Returns `None` if the path has a key, or no bucket.
fn parse_bucket(uri: &Uri) -> Option<String> {
    let path = s3s::path::parse_path_style(&urlencoding::decode(uri.path()).ok()?).ok()?;
    path.as_bucket().map(str::to_owned)
}

fn decode_deletion(xml: &[u8]) -> Result<Delete, DeError> {
    let xml = expand_supplementary_references(xml).map_err(DeError::InvalidXml)?;
    let mut deserializer = Deserializer::new(&xml);
    let deletion = Delete::deserialize(&mut deserializer)?;
    deserializer.expect_eof().map(|()| deletion)
}

/// Replaces each character reference above U+FFFF with its UTF-8 encoding.
fn expand_supplementary_references(xml: &[u8]) -> quick_xml::Result<Vec<u8>> {
    let (mut reader, mut writer) = (Reader::from_reader(xml), Writer::new(Vec::new()));
    loop {
        match reader.read_event()? {
            Event::Eof => return Ok(writer.into_inner()),
            Event::GeneralRef(reference)
                if let Some(character @ '\u{10000}'..) = reference.resolve_char_ref()? =>
            {
                writer.write_event(Event::Text(BytesText::new(&character.to_string())))?
            }
            event => writer.write_event(event)?,
        }
    }
}
