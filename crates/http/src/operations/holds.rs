//! The operations on garbage holds.

use zonemeta_protocol::{
    CreateGarbageHold, Error, GarbageHold, GarbageHolds, HoldRequest, HoldState, Operation,
};

use super::define_endpoints;
use crate::grpc::{convert_fields, convert_values, proto};
use crate::request::define_request;

define_endpoints! {
    "create_garbage_hold"(CreateGarbageHoldRequest), CreateGarbageHold -> GarbageHold: Hold(hold) => hold;
    "renew_garbage_hold"(RenewGarbageHoldRequest), RenewGarbageHold -> GarbageHold: Hold(hold) => hold;
    "release_garbage_hold"(ReleaseGarbageHoldRequest), ReleaseGarbageHold -> Empty: Empty {} => ();
    "list_garbage_holds"(ListGarbageHoldsRequest), ListGarbageHolds -> GarbageHolds: Holds(holds) => holds;
}

define_request! {
    CreateGarbageHoldRequest { name: String, duration_s: u64, buckets: Option<Vec<String>> } => {
        let request = CreateGarbageHold { name, duration_s, buckets: buckets.unwrap_or_default(), ..Default::default() };
        // An operation's memory estimate assumes the limits.
        request.validate()?;
        Operation::from(HoldRequest::Create(request))
    }
}

define_request! {
    RenewGarbageHoldRequest { hold_id: u64, is_final: Option<bool> } =>
        Operation::from(HoldRequest::Renew { hold_id, is_final: is_final == Some(true) })
}

define_request! {
    ReleaseGarbageHoldRequest { hold_id: u64, accept_data_loss: bool } => {
        if !accept_data_loss {
            return Err(Error::invalid_argument(
                "accept_data_loss is false; expected true, because a backup that relies on the hold can lose its bytes",
            ));
        }
        Operation::from(HoldRequest::Release { hold_id, is_recorded: false })
    }
}

define_request! { ListGarbageHoldsRequest {} => Operation::from(HoldRequest::List) }

convert_values! {
    HoldState => String: |state| state.get_name().to_owned();
}

convert_fields! {
    GarbageHold => proto::GarbageHold { hold_id, name, buckets, state, duration_s, created_at, expires_at }
    GarbageHolds => proto::GarbageHolds { holds, current_time, unconfirmed_shard_count }
}
