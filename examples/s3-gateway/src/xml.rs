//! Keeps s3s's handling of XML from changing a key or dropping an element.

use bytes::Bytes;
use http::{HeaderMap, Method, header};
use quick_xml::Reader;
use quick_xml::events::{BytesDecl, BytesStart, Event};
use s3s::service::S3Service;
use s3s::{Body, HttpError, HttpRequest, HttpResponse, S3Result, s3_error};

use crate::body::{CHUNK_TIMEOUT, ExpectedChecksums};

/// Holds a completion of 10,000 parts, or a deletion of 1,000 keys.
pub const MAX_XML_BODY_BYTES: usize = 8 << 20;

/// The elements below a root that have only elements as children, and that the gateway supports.
const CONTAINER_NAMES: &[&str] = &[
    "AbortIncompleteMultipartUpload",
    "Expiration",
    "Filter",
    "NoncurrentVersionExpiration",
    "Object",
    "Part",
    "Rule",
];

/// The supported elements that hold an integer.
const INTEGER_NAMES: &[&str] = &["Days", "DaysAfterInitiation", "NoncurrentDays", "PartNumber"];

/// The extension of a request whose body is not an object's content.
#[derive(Clone)]
pub struct XmlBody(Bytes);

impl XmlBody {
    pub fn check_content(&self, operation: &str, headers: &HeaderMap) -> S3Result<()> {
        ExpectedChecksums::verify_bytes(headers, &self.0)?;
        let supported_names: &[&str] = match operation {
            "CompleteMultipartUpload" => &["Part"],
            "CreateBucket" => &["LocationConstraint"],
            "DeleteObjects" => &["Object", "Quiet"],
            "PutBucketLifecycleConfiguration" => &["Rule"],
            "PutBucketVersioning" => &["MfaDelete", "Status"],
            _ => return Ok(()),
        };
        self.check_charset(headers)?;
        let (mut reader, mut depth, mut is_in_key) = (Reader::from_reader(&*self.0), 0, false);
        // Also true after any end tag, because no element has both text and children.
        let mut is_in_container = true;
        reader.config_mut().expand_empty_elements = true;
        loop {
            match reader.read_event().map_err(|error| s3_error!(MalformedXML, "{error}"))? {
                Event::Decl(declaration) => self.check_declaration(&declaration)?,
                Event::Start(element) => {
                    depth += 1;
                    let name = String::from_utf8_lossy(element.name().0);
                    is_in_key = name == "Key" || name == "Prefix";
                    is_in_container = depth == 1 || CONTAINER_NAMES.contains(&&*name);
                    check_attributes(&element)?;
                    // s3s skips an unknown child of the root, and refuses an unknown element below that.
                    if depth == 2 && !supported_names.contains(&&*name) {
                        return Err(s3_error!(
                            NotImplemented,
                            "{operation} does not support the element {name:?}; expected one of {supported_names:?}"
                        ));
                    }
                    if INTEGER_NAMES.contains(&&*name) {
                        let text = reader
                            .read_text(element.name())
                            .map_err(|error| s3_error!(MalformedXML, "{error}"))?;
                        check_integer(&name, &String::from_utf8_lossy(&text))?;
                        (depth, is_in_container) = (depth - 1, true);
                    }
                }
                Event::End(_) => (depth, is_in_key, is_in_container) = (depth - 1, false, true),
                // s3s skips it, so `<Filter>logs/</Filter>` would select every key.
                Event::Text(text) if is_in_container && !text.trim_ascii().is_empty() => {
                    let text = String::from_utf8_lossy(&text);
                    return Err(s3_error!(MalformedXML, "found the text {text:?}; expected an element"));
                }
                Event::GeneralRef(_) if is_in_container => {
                    return Err(s3_error!(MalformedXML, "found a character reference; expected an element"));
                }
                // In XML it means a line feed, but a client that does not escape it means a carriage return.
                Event::Text(text) if is_in_key && text.contains(&b'\r') => {
                    return Err(s3_error!(
                        NotImplemented,
                        "a literal carriage return in Key is not supported; use &#13;, or &#10; for a line feed"
                    ));
                }
                // s3s skips such a section like a comment, so a deletion would name another key.
                Event::CData(_) => {
                    return Err(s3_error!(
                        NotImplemented,
                        "CDATA sections are not supported; use character references"
                    ));
                }
                Event::Eof => return Ok(()),
                _ => {}
            }
        }
    }

    fn check_charset(&self, headers: &HeaderMap) -> S3Result<()> {
        for content_type in headers.get_all(header::CONTENT_TYPE) {
            for parameter in String::from_utf8_lossy(content_type.as_bytes()).split(';') {
                if let Some((name, value)) = parameter.split_once('=')
                    && name.trim().eq_ignore_ascii_case("charset")
                {
                    self.check_encoding(value.trim().trim_matches('"'))?;
                }
            }
        }
        Ok(())
    }

    fn check_declaration(&self, declaration: &BytesDecl) -> S3Result<()> {
        // XML 1.1 also normalizes U+0085 and U+2028 to a line feed.
        if declaration.version().is_ok_and(|version| *version == *b"1.1") {
            return Err(s3_error!(NotImplemented, "the XML version is 1.1; expected 1.0"));
        }
        let encoding =
            declaration.encoding().transpose().map_err(|error| s3_error!(MalformedXML, "{error}"))?;
        encoding.map_or(Ok(()), |encoding| self.check_encoding(&String::from_utf8_lossy(&encoding)))
    }

    /// s3s decodes every body as UTF-8, so `encoding` must yield the same text.
    fn check_encoding(&self, encoding: &str) -> S3Result<()> {
        match encoding.to_ascii_lowercase().as_str() {
            "utf-8" | "utf8" => Ok(()),
            "us-ascii" | "ascii" | "iso-8859-1" | "windows-1252" if self.0.is_ascii() => Ok(()),
            _ => Err(s3_error!(NotImplemented, "the encoding of the body is {encoding:?}; expected UTF-8")),
        }
    }
}

/// s3s parses only the leading digits, so `<Days>1,000</Days>` would be one day.
fn check_integer(name: &str, text: &str) -> S3Result<()> {
    let result = text.trim_ascii_end().parse::<i32>();
    result.map(drop).map_err(|_| s3_error!(MalformedXML, "{name} is {text:?}; expected an integer"))
}

/// s3s skips attributes, so `<Filter Prefix="logs/"/>` would select every key.
fn check_attributes(element: &BytesStart) -> S3Result<()> {
    element.attributes().try_for_each(|attribute| {
        let name = attribute.map_err(|error| s3_error!(MalformedXML, "{error}"))?.key;
        name.as_namespace_binding().map(drop).ok_or_else(|| {
            let name = String::from_utf8_lossy(name.0);
            s3_error!(MalformedXML, "found the attribute {name:?}; expected only xmlns")
        })
    })
}

pub async fn call_service(service: S3Service, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
    if let Err(error) = attach_xml_body(&mut request).await {
        return error.to_http_response().map_err(|error| HttpError::new(error.into()));
    }
    service.call(request).await.map(escape_carriage_returns)
}

async fn attach_xml_body(request: &mut HttpRequest) -> S3Result<()> {
    let path = urlencoding::decode_binary(request.uri().path().as_bytes());
    let has_key = path.splitn(3, |&byte| byte == b'/').nth(2).is_some_and(|key| !key.is_empty());
    if request.method() == Method::POST || (request.method() == Method::PUT && !has_key) {
        let bytes = read_xml_body(request.body_mut()).await?;
        request.extensions_mut().insert(XmlBody(bytes));
    }
    Ok(())
}

pub async fn read_xml_body(body: &mut Body) -> S3Result<Bytes> {
    tokio::time::timeout(CHUNK_TIMEOUT, body.store_all_limited(MAX_XML_BODY_BYTES))
        .await
        .map_err(|_| s3_error!(RequestTimeout, "the body took over {CHUNK_TIMEOUT:?}"))?
        .map_err(|error| {
            s3_error!(InvalidRequest, "cannot read a body of up to {MAX_XML_BODY_BYTES} bytes: {error}")
        })
}

/// Returns `None` if XML 1.0 cannot hold a character of `key`. For responses that only repeat the key of their request.
pub fn filter_xml_key(key: String) -> Option<String> {
    let is_valid = |character| matches!(character, '\t' | '\n' | '\r' | ' '..='\u{FFFD}' | '\u{10000}'..);
    key.chars().all(is_valid).then_some(key)
}

/// An XML parser turns a literal carriage return into a line feed. An object's content is a stream, so it has no `bytes`.
fn escape_carriage_returns(mut response: HttpResponse) -> HttpResponse {
    if let Some(xml) = response.body().bytes().filter(|xml| xml.contains(&b'\r')) {
        *response.body_mut() = String::from_utf8_lossy(&xml).replace('\r', "&#13;").into();
        response.headers_mut().remove(header::CONTENT_LENGTH);
    }
    response
}
