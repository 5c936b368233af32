//! The garbage hold that keeps the bytes of an export.

use std::time::Duration;

use anyhow::{Result, ensure};
use zonemeta_client::Client;
use zonemeta_protocol::{
    CreateGarbageHold, Error, ErrorCode, GarbageHold, HoldKind, MAX_HELD_BUCKET_COUNT, Timestamp,
};

use super::format::HoldRecord;
use super::{is_transient, read_wall_clock, repeat_request};

const RENEWALS_PER_DURATION: u32 = 8;
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_secs(60);

pub struct ExportHold {
    client: Client,
    timeout: Duration,
    hold: GarbageHold,
    restorable_until: Timestamp,
}

/// Returns the hold, and the earlier of its expiries by the cluster's clock and by this host's.
pub async fn request_hold(
    timeout: Duration,
    send_request: impl AsyncFn() -> Result<GarbageHold, Error>,
) -> Result<(GarbageHold, Timestamp), Error> {
    let requested_at = read_wall_clock();
    let result = repeat_request(timeout, send_request).await;
    let hold = result.map_err(|error| error.downcast::<Error>().expect("the request has no other error"))?;
    let restorable_until = hold.expires_at.min(Timestamp(requested_at.0 + hold.duration_s * 1000));
    Ok((hold, restorable_until))
}

pub fn compute_renewal_interval(duration_s: u64) -> Duration {
    (Duration::from_secs(duration_s) / RENEWALS_PER_DURATION).min(MAX_RENEWAL_INTERVAL)
}

impl ExportHold {
    /// Returns once every shard of `buckets` has started the hold, or `None` if the caller is read-only.
    pub async fn create_hold(
        client: &Client,
        timeout: Duration,
        duration_s: u64,
        buckets: &[String],
    ) -> Result<Option<ExportHold>> {
        let request = CreateGarbageHold {
            name: format!("export-{:016x}", rand::random::<u64>()),
            duration_s,
            buckets: if buckets.len() <= MAX_HELD_BUCKET_COUNT { buckets.to_vec() } else { Vec::new() },
            kind: HoldKind::Export,
            min_hold_id: None,
        };
        match request_hold(timeout, async || client.create_garbage_hold(request.clone()).await).await {
            Ok((hold, restorable_until)) => {
                Ok(Some(ExportHold { client: client.clone(), timeout, hold, restorable_until }))
            }
            Err(error) if error.code == ErrorCode::PermissionDenied => Ok(None),
            Err(error) => {
                // Nothing is exported, whether or not the hold exists.
                let code = if is_transient(&error) { ErrorCode::RetryLater } else { error.code };
                let message = format!(
                    "cannot create a garbage hold: {}; to export without one, pass --no-hold",
                    error.message
                );
                Err(Error::new(code, message).into())
            }
        }
    }

    /// Fails unless the hold of `record` has lasted without a gap.
    pub async fn resume_hold(client: &Client, timeout: Duration, record: &HoldRecord) -> Result<ExportHold> {
        let (hold, restorable_until) = send_renewal(client, timeout, record.hold_id, false).await?;
        ensure!(
            hold.name == record.name,
            "hold {} is {:?}; expected {:?}, so the export is from another cluster",
            hold.hold_id,
            hold.name,
            record.name
        );
        Ok(ExportHold { client: client.clone(), timeout, hold, restorable_until })
    }

    pub fn build_record(&self) -> HoldRecord {
        HoldRecord {
            hold_id: self.hold.hold_id,
            name: self.hold.name.clone(),
            restorable_until: self.restorable_until,
        }
    }

    /// Returns the error of the first renewal that fails.
    pub async fn renew_periodically(&self) -> Error {
        loop {
            tokio::time::sleep(compute_renewal_interval(self.hold.duration_s)).await;
            if let Err(error) = send_renewal(&self.client, self.timeout, self.hold.hold_id, false).await {
                return error;
            }
        }
    }

    /// Call after the last read. Returns the time until which everything that was read is restorable.
    pub async fn finish_hold(&self) -> Result<Timestamp, Error> {
        Ok(send_renewal(&self.client, self.timeout, self.hold.hold_id, true).await?.1)
    }
}

async fn send_renewal(
    client: &Client,
    timeout: Duration,
    hold_id: u64,
    is_final: bool,
) -> Result<(GarbageHold, Timestamp), Error> {
    let result = request_hold(timeout, async || client.renew_garbage_hold(hold_id, is_final).await).await;
    result.map_err(|error| match error.code {
        ErrorCode::PreconditionFailed => Error::new(
            error.code,
            format!("{}; exported bytes may have been collected, so start a new export", error.message),
        ),
        ErrorCode::OutcomeUnknown => Error::new(ErrorCode::RetryLater, error.message),
        _ => error,
    })
}
