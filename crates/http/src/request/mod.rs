//! Parses JSON request bodies into operations. The client validates names, keys and content.

mod batch;

use std::time::Duration;

use serde::de::DeserializeOwned;
use zonemeta_protocol::Error;
use zonemeta_protocol::limits::validate_range;

pub(crate) use self::batch::BatchRequests;
use crate::Call;
use crate::failure::truncate_text;
use crate::operations::{Endpoint, iter_endpoints};

pub const DEFAULT_TIMEOUT_MS: u64 = 5000;
/// Bounds how long a request holds its memory.
pub const MAX_TIMEOUT_MS: u64 = 600_000;

/// Parses the JSON body of the operation called `name`. Returns the call and its timeout.
pub fn parse_request(name: &str, body: &[u8]) -> Result<(Call, Duration), Error> {
    (find_endpoint(name)?.parse_json)(body)
}

pub(crate) fn find_endpoint(name: &str) -> Result<&'static Endpoint, Error> {
    iter_endpoints().find(|endpoint| endpoint.name == name).ok_or_else(|| {
        let names = iter_endpoints().map(|endpoint| endpoint.name).collect::<Vec<_>>().join(", ");
        Error::invalid_argument(format!("operation is {:?}; expected one of {names}", truncate_text(name)))
    })
}

pub(crate) trait ApiRequest: DeserializeOwned {
    fn get_timeout_ms(&self) -> Option<u64>;
    fn into_call(self) -> Result<Call, Error>;
}

pub(crate) fn parse_body<T: ApiRequest>(body: &[u8]) -> Result<(Call, Duration), Error> {
    build_call(decode_object::<T>(body)?)
}

pub(crate) fn build_call(request: impl ApiRequest) -> Result<(Call, Duration), Error> {
    let timeout_ms = request.get_timeout_ms();
    validate_range("timeout_ms", timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS), 1, MAX_TIMEOUT_MS)?;
    let call = request.into_call()?;
    let wait_ms = call.find_waiting_read().map_or(0, |read| u64::from(read.wait_ms));
    Ok((call, Duration::from_millis(timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS + wait_ms))))
}

fn decode_object<T: DeserializeOwned>(body: &[u8]) -> Result<T, Error> {
    // Windows editors and PowerShell write a byte order mark, which RFC 8259 permits a parser to ignore.
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let body = match body.trim_ascii_start().first() {
        None => b"{}",
        Some(b'{') => body,
        // Serde would also accept an array of the fields in order.
        Some(byte) => {
            let message =
                format!("request body starts with '{}'; expected a JSON object", byte.escape_ascii());
            return Err(Error::invalid_argument(message));
        }
    };
    let mut deserializer = serde_json::Deserializer::from_slice(body);
    let value = serde_path_to_error::deserialize(&mut deserializer).map_err(|error| {
        let is_field_error = error.inner().is_data() && error.path().iter().len() > 0;
        let parameter = if is_field_error { error.path().to_string() } else { "request body".to_owned() };
        describe_json_error(&parameter, error.inner())
    })?;
    deserializer.end().map_err(|error| describe_json_error("request body", &error))?;
    Ok(value)
}

fn describe_json_error(parameter: &str, error: &serde_json::Error) -> Error {
    let problem = if error.is_data() { "is invalid" } else { "is not valid JSON" };
    let detail = error.to_string();
    Error::invalid_argument(format!("{} {problem}: {}", truncate_text(parameter), truncate_text(&detail)))
}

/// Defines a request body with the given fields and `timeout_ms`. `#[serde(flatten)]` cannot share that
/// field, because it is incompatible with `deny_unknown_fields`.
/// Without `json_only`, the gRPC message of the same name converts to it.
macro_rules! define_request {
    ($name:ident { $($field:ident: $type:ty),* $(,)? } => $operation:expr) => {
        define_request! { json_only $name { $($field: $type),* } => $operation }
        $crate::grpc::convert_fields! { $crate::proto::$name => $name { $($field,)* timeout_ms } }
    };
    (json_only $name:ident { $($field:ident: $type:ty),* } => $operation:expr) => {
        #[derive(serde::Deserialize)]
        #[serde(deny_unknown_fields)]
        pub(crate) struct $name {
            $($field: $type,)*
            timeout_ms: Option<u64>,
        }

        impl $crate::request::ApiRequest for $name {
            fn get_timeout_ms(&self) -> Option<u64> {
                self.timeout_ms
            }

            fn into_call(self) -> Result<$crate::Call, zonemeta_protocol::Error> {
                let $name { $($field,)* .. } = self;
                Ok($operation.into())
            }
        }
    };
}
pub(crate) use define_request;

/// Checks the range before the conversion, so that the error names the limit and not the integer type.
pub(crate) fn narrow_integer<T: Into<u64> + TryFrom<u64>>(
    parameter: &str,
    value: Option<u64>,
    minimum: T,
    maximum: T,
) -> Result<Option<T>, Error> {
    let Some(value) = value else { return Ok(None) };
    validate_range(parameter, value, minimum.into(), maximum.into())?;
    Ok(T::try_from(value).ok())
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::Operation;

    use super::*;

    fn get_error_message(name: &str, body: &str) -> String {
        parse_request(name, body.as_bytes()).unwrap_err().message
    }

    #[test]
    fn parse_empty_body_with_default_timeout() {
        for body in ["", " \r\n", "{}", "\u{feff}{}", r#"{"timeout_ms": null}"#] {
            let expected = (Operation::GetStatus.into(), Duration::from_secs(5));
            assert_eq!(parse_request("get_status", body.as_bytes()), Ok(expected));
        }
    }

    #[test]
    fn name_path_of_nested_parameter() {
        let body = r#"{"locations": [{"volume_id": 1, "blob_id": "00"}, {"volume_id": 1, "blob_id": "xy"}]}"#;
        let message = get_error_message("put_object", body);
        assert!(message.starts_with("locations[1].blob_id is invalid"), "{message}");
    }

    #[test]
    fn reject_bodies_that_are_not_one_object() {
        for body in ["[5]", "null", "{", "{} {}", "{\"timeout_ms\": 1,}", "a=b"] {
            let message = get_error_message("get_status", body);
            assert!(message.starts_with("request body"), "{body}: {message}");
        }
    }

    #[test]
    fn reject_an_array_in_place_of_a_nested_object() {
        for (name, field, body) in [
            ("update_bucket", "lifecycle_rules[0]", r#"{"lifecycle_rules": [["tmp/", "", 5]]}"#),
            ("create_bucket", "quota", r#"{"quota": [5, 6]}"#),
            ("put_object", "locations[0]", r#"{"locations": [[1, "00", null, null]]}"#),
            ("complete_upload", "parts[0]", r#"{"parts": [[1, "00"]]}"#),
        ] {
            let message = get_error_message(name, body);
            assert!(message.starts_with(&format!("{field} is invalid: invalid type: sequence")), "{message}");
        }
    }

    #[test]
    fn take_null_in_a_lifecycle_rule_as_absent() {
        let parse_rule = |fields| {
            let body =
                format!(r#"{{"bucket": "photos", "lifecycle_rules": [{{{fields} "expire_after_s": 5}}]}}"#);
            parse_request("update_bucket", body.as_bytes()).unwrap()
        };
        assert_eq!(parse_rule(r#""id": null, "prefix": null, "is_paused": null,"#), parse_rule(""));
    }

    #[test]
    fn bound_error_message_size() {
        let text = "x".repeat(1 << 20);
        for body in [format!(r#"{{"{text}": 1}}"#), format!(r#"{{"timeout_ms": "{text}"}}"#)] {
            let message = get_error_message("get_status", &body);
            assert!(message.len() < 1000 && message.contains("expected"), "{message}");
        }
    }
}
