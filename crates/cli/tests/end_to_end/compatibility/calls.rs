//! Requests to the HTTP API, with the responses that they had when a fixture was written.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::http::{HttpClient, get_array};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub operation: String,
    pub request: Value,
    /// All pages of a listing as one, or `{"error": CODE}`.
    pub response: Value,
}

impl Call {
    pub fn execute(client: &HttpClient, operation: &str, request: Value) -> Call {
        Call {
            operation: operation.to_owned(),
            response: fetch_all_pages(client, operation, &request),
            request,
        }
    }

    pub fn check_response(&self, client: &HttpClient) {
        let Call { operation, request, response: expected } = self;
        let actual = fetch_all_pages(client, operation, request);
        assert!(
            contains_fields(&actual, expected),
            "{operation} {request} returned {actual}; expected {expected}"
        );
    }
}

fn fetch_all_pages(client: &HttpClient, operation: &str, request: &Value) -> Value {
    let mut response = match client.call_operation(operation, request.clone()) {
        response if response.status == 200 => response.body,
        response => return json!({ "error": response.body["error"]["code"] }),
    };
    let fields = response.as_object_mut().unwrap();
    if let Some(token) = fields.remove("next_continuation_token") {
        let mut request = request.clone();
        request["continuation_token"] = token;
        let remainder = fetch_all_pages(client, operation, &request);
        for (name, entries) in fields {
            entries.as_array_mut().unwrap().extend_from_slice(get_array(&remainder[name]));
        }
    }
    response
}

/// Like equality, except that a later release may add fields to a response.
pub fn contains_fields(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (Value::Object(actual_fields), Value::Object(fields)) => fields.iter().all(|(name, value)| {
            let is_exact = name == "metadata";
            actual_fields
                .get(name)
                .is_some_and(|actual| if is_exact { actual == value } else { contains_fields(actual, value) })
        }),
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len() && actual.iter().zip(expected).all(|(a, b)| contains_fields(a, b))
        }
        _ => actual == expected,
    }
}
