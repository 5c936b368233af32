//! A blocking client of the HTTP API.

use std::time::{Duration, Instant};

use serde_json::{Value, json};
use ureq::Agent;
use ureq::http::{HeaderMap, Request};

use crate::process::TIMEOUT;

/// Replaces the default, which a machine that runs many clusters at once can exceed.
const OPERATION_TIMEOUT_MS: u64 = 60_000;

pub struct HttpClient {
    agent: Agent,
    address: String,
}

#[derive(Debug)]
pub struct HttpResponse {
    pub status: u16,
    pub headers: HeaderMap,
    /// A JSON string if the response is not JSON.
    pub body: Value,
}

impl HttpClient {
    pub fn new(address: &str) -> HttpClient {
        let config =
            Agent::config_builder().http_status_as_error(false).proxy(None).timeout_global(Some(TIMEOUT));
        HttpClient { agent: config.build().into(), address: address.to_owned() }
    }

    pub fn send_request(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: &[u8],
    ) -> Result<HttpResponse, String> {
        let request = Request::builder().method(method).uri(format!("http://{}{path}", self.address));
        let request = headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        let response = self.agent.run(request.body(body).unwrap()).map_err(|error| error.to_string())?;
        let (parts, mut body) = response.into_parts();
        let text = body.with_config().read_to_string().map_err(|error| error.to_string())?;
        let body = serde_json::from_str(&text).unwrap_or(Value::String(text));
        Ok(HttpResponse { status: parts.status.as_u16(), headers: parts.headers, body })
    }

    pub fn post_bytes(&self, operation: &str, body: &[u8]) -> HttpResponse {
        self.send_request("POST", &format!("/v1/{operation}"), &[], body).unwrap()
    }

    /// Repeats the request until its timeout after `retry_later`, because a node sheds load when the machine is
    /// busy, and after `outcome_unknown`, which replaces a refusal if another copy is unanswered. Overload must
    /// not cause an early `outcome_unknown`.
    pub fn call_operation(&self, operation: &str, fields: Value) -> HttpResponse {
        let mut body = merge_fields(json!({ "timeout_ms": OPERATION_TIMEOUT_MS }), fields);
        let timeout = Duration::from_millis(body["timeout_ms"].as_u64().unwrap());
        let started_at = Instant::now();
        loop {
            let response = self.post_bytes(operation, body.to_string().as_bytes());
            let error = &response.body["error"];
            let is_refusal = response.status == 504 && !get_string(&error["message"]).contains("overloaded");
            if started_at.elapsed() >= timeout || !(is_refusal || error["retry_after_ms"].is_u64()) {
                return response;
            }
            if let Some(request_id) = error.get("request_id") {
                body["request_id"] = request_id.clone();
            }
            std::thread::sleep(Duration::from_millis(error["retry_after_ms"].as_u64().unwrap_or(0)));
        }
    }

    /// Creates a bucket with a random name.
    pub fn create_bucket(&self) -> String {
        let bucket = generate_bucket_name();
        self.call_operation("create_bucket", json!({ "bucket": bucket })).expect_success();
        bucket
    }

    /// Puts a minimal record, which `fields` extends or overrides.
    pub fn put_object(&self, bucket: &str, key: &str, fields: Value) -> HttpResponse {
        let record = json!({ "size": 1, "checksum": "00", "locations": [] });
        self.call_on_key("put_object", bucket, key, merge_fields(record, fields))
    }

    pub fn get_object(&self, bucket: &str, key: &str) -> HttpResponse {
        self.call_on_key("get_object", bucket, key, json!({}))
    }

    pub fn delete_object(&self, bucket: &str, key: &str, fields: Value) -> HttpResponse {
        self.call_on_key("delete_object", bucket, key, fields)
    }

    pub fn get_outcome(&self, request_id: &Value) -> Value {
        self.call_operation("get_outcome", json!({ "request_id": request_id })).expect_success()
    }

    /// Follows continuation tokens, and returns all keys and all common prefixes.
    pub fn list_all(&self, bucket: &str, fields: Value) -> (Vec<String>, Vec<String>) {
        let mut request = merge_fields(json!({ "bucket": bucket }), fields);
        let (mut keys, mut prefixes) = (Vec::new(), Vec::new());
        loop {
            let page = self.call_operation("list_objects", request.clone()).expect_success();
            let (objects, page_prefixes) = (get_array(&page["objects"]), get_array(&page["common_prefixes"]));
            assert!(
                (objects.len() + page_prefixes.len()) as u64 <= request["max_keys"].as_u64().unwrap_or(1000)
            );
            keys.extend(objects.iter().map(|object| get_string(&object["key"])));
            prefixes.extend(page_prefixes.iter().map(get_string));
            match page.get("next_continuation_token") {
                Some(token) => request["continuation_token"] = get_string(token).into(),
                None => return (keys, prefixes),
            }
        }
    }

    pub fn call_on_key(&self, operation: &str, bucket: &str, key: &str, fields: Value) -> HttpResponse {
        self.call_operation(operation, merge_fields(json!({ "bucket": bucket, "key": key }), fields))
    }
}

impl HttpResponse {
    pub fn check_success(self) -> Result<Value, String> {
        if self.status == 200 { Ok(self.body) } else { Err(format!("status {}: {}", self.status, self.body)) }
    }

    #[track_caller]
    pub fn expect_success(self) -> Value {
        self.check_success().unwrap()
    }

    #[track_caller]
    pub fn expect_version(self) -> u64 {
        self.expect_success()["version"].as_u64().unwrap()
    }

    #[track_caller]
    pub fn expect_error(&self, status: u16, code: &str) {
        assert!(self.status == status && self.body["error"]["code"] == code, "expected {code}: {self:?}");
        assert!(self.body["error"]["message"].is_string(), "{self:?}");
        assert_eq!(self.headers["content-type"], "application/json");
    }

    #[track_caller]
    pub fn expect_invalid_argument(&self, message_parts: &[&str]) {
        self.expect_error(400, "invalid_argument");
        let message = get_string(&self.body["error"]["message"]);
        assert!(
            message_parts.iter().all(|part| message.contains(part)),
            "{message:?} lacks {message_parts:?}"
        );
    }
}

pub fn generate_bucket_name() -> String {
    format!("bucket-{:x}", rand::random::<u64>())
}

pub fn get_string(value: &Value) -> String {
    value.as_str().unwrap().to_owned()
}

pub fn get_array(value: &Value) -> &[Value] {
    value.as_array().unwrap()
}

pub fn merge_fields(mut object: Value, fields: Value) -> Value {
    object.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    object
}
