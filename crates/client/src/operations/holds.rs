//! The typed methods for garbage holds.

use zonemeta_protocol::{CreateGarbageHold, Error, GarbageHold, GarbageHolds, HoldRequest, Output};

use crate::client::{Client, execute_typed};

impl Client {
    /// No location that is released after this returns is listed as garbage until the hold expires.
    pub async fn create_garbage_hold(&self, request: CreateGarbageHold) -> Result<GarbageHold, Error> {
        execute_typed!(self, HoldRequest::Create(request).into(), Output::GarbageHold)
    }

    /// Restarts the hold's duration. A hold that has ended is `precondition_failed`.
    pub async fn renew_garbage_hold(&self, hold_id: u64, is_final: bool) -> Result<GarbageHold, Error> {
        execute_typed!(self, HoldRequest::Renew { hold_id, is_final }.into(), Output::GarbageHold)
    }

    /// Ends a hold before it expires. A backup that relies on it can then lose its bytes.
    pub async fn release_garbage_hold(&self, hold_id: u64) -> Result<(), Error> {
        self.execute(HoldRequest::Release { hold_id, is_recorded: false }.into(), self.options)
            .await
            .map(drop)
    }

    pub async fn list_garbage_holds(&self) -> Result<GarbageHolds, Error> {
        execute_typed!(self, HoldRequest::List.into(), Output::GarbageHolds)
    }
}
