//! Prevents web pages from calling the API with the browser's network position or client certificate.
//!
//! A browser sends `Origin` with every POST, so a cross-origin request is recognized by that header. After DNS
//! rebinding the page is same-origin, but its `Host` is the page's domain. Beyond loopback, the browser's
//! check of the server certificate stops rebinding.

use std::net::IpAddr;

use axum::extract::{Request, State};
use axum::http::header::{HOST, ORIGIN};
use axum::http::uri::Authority;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use zonemeta_protocol::{Error, ErrorCode};

use crate::failure::{Failure, truncate_text};

/// Middleware whose state says whether the listener is bound to a loopback address.
pub async fn reject_foreign_origin(
    State(is_loopback): State<bool>,
    request: Request,
    next: Next,
) -> Response {
    match check_origin(&request, is_loopback) {
        Ok(()) => next.run(request).await,
        Err(error) => Failure::from(error).into_response(),
    }
}

pub(crate) fn check_origin(request: &Request, is_loopback: bool) -> Result<(), Error> {
    let headers = request.headers();
    let get_header = |name| headers.get(name).map(|value| value.to_str().unwrap_or("not ASCII"));
    let host = get_header(HOST).or(request.uri().authority().map(Authority::as_str));
    validate_origin(host, get_header(ORIGIN), is_loopback)
        .map_err(|message| Error::new(ErrorCode::PermissionDenied, message))
}

fn validate_origin(host: Option<&str>, origin: Option<&str>, is_loopback: bool) -> Result<(), String> {
    if let Some(host) = host
        && is_loopback
        && !is_loopback_host(host)
    {
        return Err(format!("Host is {:?}; expected localhost or a loopback address", truncate_text(host)));
    }
    if let Some(origin) = origin
        && !host.is_some_and(|host| is_same_origin(origin, host))
    {
        return Err(format!(
            "Origin is {:?}; cross-origin requests are not permitted",
            truncate_text(origin)
        ));
    }
    Ok(())
}

fn is_loopback_host(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost")
            || name.parse().is_ok_and(|address: IpAddr| address.is_loopback())
    })
}

fn is_same_origin(origin: &str, host: &str) -> bool {
    let authority = origin.strip_prefix("http://").or(origin.strip_prefix("https://"));
    authority.is_some_and(|authority| authority.eq_ignore_ascii_case(host))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restrict_host_only_on_loopback() {
        for host in ["localhost", "LOCALHOST:7401", "127.0.0.1:7401", "127.0.0.2", "[::1]:7401"] {
            assert_eq!(validate_origin(Some(host), None, true), Ok(()));
        }
        for host in ["page.example", "localhost.example:7401", "127.0.0.1.example", "192.0.2.1:7401", ""] {
            assert!(validate_origin(Some(host), None, true).is_err(), "{host}");
            assert_eq!(validate_origin(Some(host), None, false), Ok(()));
        }
    }

    #[test]
    fn accept_only_same_origin() {
        let host = Some("localhost:7401");
        for is_loopback in [true, false] {
            assert_eq!(validate_origin(host, Some("http://localhost:7401"), is_loopback), Ok(()));
            for origin in ["null", "", "http://localhost:3000", "http://localhost", "https://page.example"] {
                assert!(validate_origin(host, Some(origin), is_loopback).is_err(), "{origin}");
            }
            assert!(validate_origin(None, Some("http://localhost:7401"), is_loopback).is_err());
        }
    }
}
