//! The mark that a replica keeps outside the five machines.

mod io;

use std::time::Duration;

use quorum::Time;

pub use self::io::{MarkCall, MarkReply, MarkRequest, ObjectVersion};
use super::Replica;

pub const MARK_EVERY: Duration = Duration::from_secs(1);

impl Replica {
    /// To be called before anything else, if there is a bucket.
    pub fn set_marks(&mut self, _period: Duration) {}

    pub fn marked(&mut self, _now: Time, _id: u64, _reply: MarkReply) {}

    /// For a clean stop, once no more messages come in.
    pub fn mark_last(&mut self, _now: Time) {}

    /// Whether that mark has landed or failed.
    pub fn is_marked(&self) -> bool {
        true
    }
}
