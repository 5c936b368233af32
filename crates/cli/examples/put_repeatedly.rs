//! Puts one key every 100 ms, and prints the Unix time at which each successful call began. `tools/failover` runs it.
//!
//! Usage: `put_repeatedly ENDPOINTS CREDENTIALS BUCKET KEY CANCEL_AFTER_S`.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, anyhow};
use zonemeta_client::{Client, ClientConfig};
use zonemeta_protocol::{Condition, ObjectContent, PutObject};
use zonemeta_transport::{TlsContext, TlsFiles};

const PUT_INTERVAL: Duration = Duration::from_millis(100);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [endpoints, credentials, bucket, key, cancel_after_s]: [String; 5] =
        Vec::from_iter(std::env::args().skip(1))
            .try_into()
            .map_err(|_| anyhow!("expected ENDPOINTS CREDENTIALS BUCKET KEY CANCEL_AFTER_S"))?;
    let cancel_after = Duration::try_from_secs_f64(cancel_after_s.parse()?)?;
    let client = Client::new(ClientConfig {
        tls: Some(TlsContext::load(&TlsFiles::from_directory(credentials.as_ref()))?),
        ..ClientConfig::new(endpoints.split(',').map(Into::into).collect())
    })?;
    let content = ObjectContent { checksum: b"\0"[..].into(), ..ObjectContent::default() };
    let put = PutObject { bucket, key, content, condition: Condition::None, request_id: None };
    loop {
        let start_time = UNIX_EPOCH.elapsed()?;
        if let Ok(Ok(_)) = tokio::time::timeout(cancel_after, client.put_object(put.clone())).await {
            println!("{}", start_time.as_secs_f64());
        }
        tokio::time::sleep(PUT_INTERVAL).await;
    }
}
