//! The clients of an S3 location, and the number of their concurrent uploads.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, RetryConfig};
use tokio::sync::Semaphore;

use super::Location;

const MIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// `object_store` has no setting by name that disables its total timeout.
const DOWNLOAD_TIMEOUT: &str = "1d";
const INITIAL_UPLOAD_COUNT: usize = 2;
/// The largest `--concurrency`.
const MAX_UPLOAD_COUNT: usize = 1024;

pub(super) fn open_location(bucket: &str, prefix: &Path, timeout: Duration) -> Result<Location> {
    // An error means that the provider is installed already.
    #[allow(
        deprecated,
        reason = "ring lacks post-quantum key exchange, which docs/operations/security.md states"
    )]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let retry_config =
        RetryConfig { max_retries: usize::MAX, retry_timeout: timeout, ..RetryConfig::default() };
    let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry_config);
    let endpoints = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"].map(std::env::var);
    if endpoints.iter().flatten().any(|endpoint| endpoint.starts_with("http://")) {
        builder = builder.with_allow_http(true);
    }
    let request_timeout = (timeout / 2).max(MIN_REQUEST_TIMEOUT);
    let [total_key, read_key] =
        [ClientConfigKey::Timeout, ClientConfigKey::ReadTimeout].map(AmazonS3ConfigKey::Client);
    let timeout_text = format!("{}s", request_timeout.as_secs());
    let store = builder.clone().with_config(total_key, &timeout_text).build()?;
    let download_store =
        builder.with_config(total_key, DOWNLOAD_TIMEOUT).with_config(read_key, timeout_text).build()?;
    Ok(Location {
        store: Arc::new(PrefixStore::new(store, prefix.clone())),
        download_store: Arc::new(PrefixStore::new(download_store, prefix.clone())),
        directory: None,
        upload_limiter: Some(UploadLimiter::new(request_timeout)),
    })
}

/// Keeps the duration of an upload well below the request timeout. Concurrent uploads share a link, and the client cannot
/// observe their progress.
pub(super) struct UploadLimiter {
    request_timeout: Duration,
    permits: Semaphore,
    limit: Cell<usize>,
}

impl UploadLimiter {
    fn new(request_timeout: Duration) -> UploadLimiter {
        UploadLimiter {
            request_timeout,
            permits: Semaphore::new(INITIAL_UPLOAD_COUNT),
            limit: INITIAL_UPLOAD_COUNT.into(),
        }
    }

    /// Repeats an upload that has timed out beside others.
    pub async fn run_upload(&self, upload: impl AsyncFn() -> Result<()>) -> Result<()> {
        loop {
            let permit = self.permits.acquire().await?;
            let (started_at, is_concurrent) = (Instant::now(), self.limit.get() > 1);
            let result = upload().await;
            let (duration, limit) = (started_at.elapsed(), self.limit.get());
            if duration > self.request_timeout / 4 && limit > 1 {
                self.limit.set(limit - 1);
                permit.forget();
            } else if duration < self.request_timeout / 8
                && self.permits.available_permits() == 0
                && limit < MAX_UPLOAD_COUNT
                && result.is_ok()
            {
                self.limit.set(limit + 1);
                self.permits.add_permits(1);
            }
            if result.is_ok() || !is_concurrent || duration < self.request_timeout {
                return result;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::try_join_all;

    use super::*;

    #[tokio::test]
    async fn reduce_the_concurrency_until_uploads_stop_timing_out() {
        let request_timeout = Duration::from_millis(20);
        let (limiter, running_count) = (UploadLimiter::new(request_timeout), Cell::new(0));
        let upload = async || {
            running_count.update(|count| count + 1);
            tokio::task::yield_now().await;
            let is_shared = running_count.get() > 1;
            tokio::time::sleep(request_timeout).await;
            running_count.update(|count| count - 1);
            anyhow::ensure!(!is_shared, "the upload timed out");
            Ok(())
        };
        try_join_all((0..16).map(|_| limiter.run_upload(upload))).await.unwrap();
        assert_eq!(limiter.limit.get(), 1);
        assert!(limiter.run_upload(async || anyhow::bail!("access denied")).await.is_err());
    }
}
