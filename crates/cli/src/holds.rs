//! `zonemeta admin holds`.

use anyhow::Result;
use zonemeta_client::Options;
use zonemeta_protocol::{
    CreateGarbageHold, Error, GarbageHold, HoldRequest, HoldState, MAX_HOLD_DURATION_S, Output,
};

use crate::backup::{RESTORE_HOLD_PREFIX, record_retirement};
use crate::output::{format_table_with_header, print_notice};
use crate::session::Session;

/// 1,000 years. The hold of a restore expires in the year 9999.
const MIN_PERMANENT_HOLD_MS: u64 = 1000 * 365 * 86_400_000;

#[derive(clap::Subcommand)]
pub enum HoldCommand {
    /// List the holds
    List,
    /// List no location that is released from now on as garbage, until the hold expires
    Create {
        name: String,
        /// The time from the creation, or from a renewal, to the expiry, such as 12h or 7d
        #[arg(long, value_parser = parse_hold_duration)]
        duration: u64,
        /// Hold only this bucket's garbage. Repeatable
        #[arg(long = "bucket", value_name = "BUCKET")]
        buckets: Vec<String>,
    },
    /// Restart the duration of a hold that has not expired
    Renew {
        hold_id: u64,
        /// No further renewal is expected, so never report the hold as stalled
        #[arg(long = "final")]
        is_final: bool,
    },
    /// End a hold before it expires, and record that in the inventory
    Release {
        hold_id: u64,
        /// Confirm that the backups which rely on the hold may lose their bytes
        #[arg(long)]
        accept_data_loss: bool,
    },
    /// After `zonemeta restore` or `import`: state that its source cluster serves nobody any more, so that this one lists garbage
    RetireSource,
}

pub async fn run_hold_command(session: &Session, command: HoldCommand) -> Result<()> {
    let client = &session.client;
    let hold = match command {
        HoldCommand::List => {
            let listing = client.list_garbage_holds().await?;
            let text = format_holds(&listing.holds);
            return session.print_result(Output::GarbageHolds(listing), &text);
        }
        HoldCommand::RetireSource => {
            let mut holds = client.list_garbage_holds().await?.holds;
            holds.retain(is_restore_hold);
            record_retirement(session).await?;
            for (released_count, hold) in holds.iter().enumerate() {
                release_hold(session, hold.hold_id, true).await.inspect_err(|_| {
                    print_notice(format_args!(
                        "Released {released_count} of {} holds of restores.",
                        holds.len()
                    ));
                })?;
            }
            return session
                .print_result(Output::Done, &format!("Released {} holds of restores", holds.len()));
        }
        HoldCommand::Create { name, duration, buckets } => {
            client
                .create_garbage_hold(CreateGarbageHold {
                    name,
                    duration_s: duration,
                    buckets,
                    ..Default::default()
                })
                .await?
        }
        HoldCommand::Renew { hold_id, is_final } => client.renew_garbage_hold(hold_id, is_final).await?,
        HoldCommand::Release { hold_id, accept_data_loss: false } => {
            return Err(Error::invalid_argument(format!(
                "after the release of hold {hold_id}, a collector may delete bytes that a backup needs; pass \
                 --accept-data-loss to confirm"
            ))
            .into());
        }
        HoldCommand::Release { hold_id, accept_data_loss: true } => {
            let is_recorded = record_release(session, hold_id).await?;
            release_hold(session, hold_id, is_recorded)
                .await
                .inspect_err(|_| {
                    if is_recorded {
                        print_notice(format_args!(
                            "The inventory lists hold {hold_id} as released, so a restore no longer relies on it. The hold may \
                             still be in force; repeat the command."
                        ));
                    }
                })?;
            return session.print_result(Output::Done, &format!("Released hold {hold_id}"));
        }
    };
    let text = format_holds(std::slice::from_ref(&hold));
    session.print_result(Output::GarbageHold(hold), &text)
}

fn is_restore_hold(hold: &GarbageHold) -> bool {
    // An operator can choose such a name too, but not a hold without an expiry.
    hold.name.starts_with(RESTORE_HOLD_PREFIX)
        && hold.expires_at.0 > hold.created_at.0 + MIN_PERMANENT_HOLD_MS
        && hold.state != HoldState::Released
}

async fn release_hold(session: &Session, hold_id: u64, is_recorded: bool) -> Result<Output, Error> {
    let options = session.timeout.map_or_else(Options::default, Options::with_timeout);
    session.client.execute(HoldRequest::Release { hold_id, is_recorded }.into(), options).await
}

/// Precedes the release, so that no restore finds the hold in force afterwards. Returns false without an inventory, and for
/// an unknown ID, which a later hold can get.
async fn record_release(session: &Session, hold_id: u64) -> Result<bool> {
    let holds = session.client.list_garbage_holds().await?.holds;
    let Some(hold) = holds.iter().find(|hold| hold.hold_id == hold_id) else { return Ok(false) };
    if is_restore_hold(hold) {
        // The backups that rely on it are those of the source.
        record_retirement(session).await?;
    }
    session.update_optional_inventory(|next| _ = next.released_hold_ids.insert(hold_id)).await
}

fn format_holds(holds: &[GarbageHold]) -> String {
    let rows = holds.iter().map(|hold| {
        let buckets = if hold.buckets.is_empty() { "(all)".to_owned() } else { hold.buckets.join(",") };
        let state = hold.state.get_name().to_owned();
        [hold.hold_id.to_string(), hold.name.clone(), state, hold.expires_at.to_string(), buckets]
    });
    format_table_with_header(["ID", "NAME", "STATE", "EXPIRES", "BUCKETS"], rows)
}

/// Returns seconds.
pub fn parse_hold_duration(text: &str) -> Result<u64, String> {
    let convert_span = |span: jiff::Span| span.to_duration(jiff::SpanRelativeTo::days_are_24_hours());
    let duration = text.parse().and_then(convert_span).ok().filter(|duration| duration.subsec_nanos() == 0);
    let seconds = duration.and_then(|duration| u64::try_from(duration.as_secs()).ok());
    seconds.filter(|seconds| (1..=MAX_HOLD_DURATION_S).contains(seconds)).ok_or_else(|| {
        format!("expected whole seconds with a unit, from 1s to {}d", MAX_HOLD_DURATION_S / 86_400)
    })
}
