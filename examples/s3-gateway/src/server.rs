//! Accepts HTTP connections.

use std::sync::Arc;
use std::time::Duration;

use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use s3s::auth::SimpleAuth;
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::service::{S3Service, S3ServiceBuilder};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

use crate::bulk_deletion::BulkDeletionRoute;
use crate::gateway::Gateway;
use crate::request_filter::RequestFilter;
use crate::xml::{MAX_XML_BODY_BYTES, call_service};

/// A connection has up to three open files, which keeps the process under the common limit of 1,024.
const MAX_CONNECTION_COUNT: usize = 256;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

fn build_service(gateway: Gateway, authentication: SimpleAuth) -> S3Service {
    let mut config = S3Config::default();
    config.xml_max_body_size = MAX_XML_BODY_BYTES;
    // s3s buffers a form upload in memory before it calls `RequestFilter`.
    config.post_object_max_file_size = 0;
    config.form_max_fields_size = 64 << 10;
    let mut builder = S3ServiceBuilder::new(gateway.clone());
    builder.set_route(BulkDeletionRoute(gateway));
    builder.set_config(Arc::new(StaticConfigProvider::new(Arc::new(config))));
    builder.set_auth(authentication);
    builder.set_access(RequestFilter);
    builder.build()
}

/// Never returns.
pub async fn serve_connections(listener: TcpListener, gateway: Gateway, authentication: SimpleAuth) {
    let service = build_service(gateway, authentication);
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    loop {
        let permit = permits.clone().acquire_owned().await;
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        // Without it, a body that follows its headers waits for a delayed ACK. A failure only costs time.
        let _ = stream.set_nodelay(true);
        let service = service.clone();
        let serve_request =
            move |request: http::Request<Incoming>| call_service(service.clone(), request.map(Into::into));
        // The timer enables hyper's timeout of 30 s for idle connections.
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .serve_connection(TokioIo::new(stream), service_fn(serve_request));
        tokio::spawn(async move {
            if let Err(error) = connection.await {
                tracing::debug!(%error, "a connection failed");
            }
            drop(permit);
        });
    }
}
