//! Runs that start at the previous cluster version, and the encodings that their messages pass through.

use serde::Serialize;
use serde::de::DeserializeOwned;
use zonemeta_protocol::codec::{self, Positional};
use zonemeta_protocol::{HotPath, Request, Response};

use crate::random::Random;
use crate::time::{Nanos, SECOND};
use crate::world::World;

/// See [`crate::scenario::Scenario::upgrade_time`].
pub fn draw_upgrade_time(random: &mut Random) -> Option<Nanos> {
    match random.draw_index(10) {
        0 => Some(Nanos::MAX),
        1 | 2 => Some(random.draw_uniform(2 * SECOND..=15 * SECOND)),
        _ => None,
    }
}

fn transcode_message<T: Serialize + DeserializeOwned + PartialEq + std::fmt::Debug>(
    message: T,
    is_positional: bool,
) -> T {
    let bytes = match is_positional {
        true => codec::encode_message(&Positional(&message)),
        false => codec::encode_message(&message),
    };
    let decoded = codec::decode_message(&bytes).unwrap_or_else(|error| panic!("{error}: {message:?}"));
    assert!(is_positional || decoded == message, "{message:?} was decoded as {decoded:?}");
    decoded
}

impl World {
    /// Returns whether a message passes a program of the previous release, which drops its newer fields.
    fn draw_old_program(&mut self) -> bool {
        let is_mixed = self.scenario.upgrade_time.is_some_and(|time| self.get_time() < time);
        is_mixed && !self.excludes_old_programs && self.is_injecting_faults() && self.random.draw_bool(0.5)
    }

    /// Messages on the hot path skip the encoding, which would take much of a run's time.
    pub fn transcode_request(&mut self, request: Request) -> Request {
        if request.body.is_on_hot_path() {
            return request;
        }
        let is_positional = request.body.is_convertible_to_version_6() && self.draw_old_program();
        transcode_message(request, is_positional)
    }

    pub fn transcode_response(&mut self, response: Response) -> Response {
        if response.result.is_on_hot_path() {
            return response;
        }
        transcode_message(response, self.draw_old_program())
    }
}
