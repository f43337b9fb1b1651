//! Refusing a step that was overtaken on its way, for a node that does not say what its steps follow.
//!
//! A commitment's newest number may come again with other contents, since a node that has lost its state gets
//! it signed anew. The first version must not come back when its request turns up late. The gateway cannot see
//! when a request was sent, but it knows the latest that the sender can have learned of the channel: when the
//! connection was opened, or last read the channel. Whoever knew less replaces nothing of one who knew more.

use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
};

use client::{ChannelId, Error, Invalid, Pending, Saved, Step};

/// Orders what happens in this process. No two are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Moment(u64);

/// What one connection has learned.
pub(crate) struct Knowledge {
    opened: Moment,
    /// When its last read of each channel was answered.
    reads: Mutex<HashMap<ChannelId, Moment>>,
}

/// Where a request stands among the others for its channel.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    connection: Moment,
    informed: Moment,
    /// With its place in the call, since the items of a batch arrive at one moment.
    arrived: (Moment, u32),
}

/// A commitment that is saved, or may be.
#[derive(Clone, Copy)]
struct Version {
    is_ours: bool,
    number: u64,
    contents: u64,
    origin: Origin,
}

/// Each channel's newest commitments. A restart forgets them, and ends every request that could be late.
#[derive(Default)]
pub(crate) struct Versions {
    channels: Mutex<HashMap<ChannelId, Vec<Version>>>,
    hasher: RandomState,
}

impl Moment {
    pub fn now() -> Self {
        static COUNT: AtomicU64 = AtomicU64::new(0);
        Self(COUNT.fetch_add(1, Ordering::Relaxed))
    }
}

impl Knowledge {
    pub fn new() -> Self {
        Self { opened: Moment::now(), reads: Mutex::default() }
    }

    pub fn note_read(&self, channel: ChannelId) {
        self.reads.lock().expect("no holder panics").insert(channel, Moment::now());
    }

    pub fn origin(&self, channel: ChannelId, arrived: Moment, index: u32) -> Origin {
        let read = self.reads.lock().expect("no holder panics").get(&channel).copied();
        let informed = read.filter(|answered| *answered < arrived).unwrap_or(self.opened);
        Origin { connection: self.opened, informed, arrived: (arrived, index) }
    }
}

impl Origin {
    fn precedes(self, other: Self) -> bool {
        if self.connection == other.connection {
            self.arrived < other.arrived
        } else {
            self.informed < other.informed
        }
    }
}

impl Version {
    fn is_overtaken_by(&self, other: &Self) -> bool {
        (self.is_ours, self.number) == (other.is_ours, other.number)
            && self.contents != other.contents
            && self.origin.precedes(other.origin)
    }
}

impl Versions {
    /// Has `submit` queue the step, unless it was overtaken. A step that names its place is only remembered,
    /// since the writer judges that.
    pub async fn save(
        &self,
        channel: ChannelId,
        step: Step,
        origin: Origin,
        names_its_place: bool,
        submit: impl FnOnce(Step) -> Pending<Saved>,
    ) -> Result<Saved, Error> {
        let ours =
            step.holder.as_ref().map(|ours| (true, ours.commitment.number, self.hasher.hash_one(ours)));
        let theirs = step
            .counterparty
            .as_ref()
            .map(|theirs| (false, theirs.commitment.number, self.hasher.hash_one(theirs)));
        let new = [ours, theirs].map(|side| {
            side.map(|(is_ours, number, contents)| Version { is_ours, number, contents, origin })
        });
        let new = || new.iter().flatten();
        // Under one lock, so that the writer gets steps in the order in which they were judged.
        let saving = {
            let mut channels = self.channels.lock().expect("no holder panics");
            let known = channels.entry(channel).or_default();
            if !names_its_place && new().any(|new| known.iter().any(|known| new.is_overtaken_by(known))) {
                return Err(Error::Refused(Invalid::OutOfOrder.into()));
            }
            known.extend(new());
            submit(step)
        };
        let result = saving.await;

        let mut channels = self.channels.lock().expect("no holder panics");
        let known = channels.entry(channel).or_default();
        let is_this = |version: &Version| version.origin.arrived == origin.arrived;
        match &result {
            Ok(_) => known.retain(|old| is_this(old) || !new().any(|new| outdates(new, old))),
            Err(Error::Refused(_)) => known.retain(|version| !is_this(version)),
            Err(Error::Closing) => known.clear(),
            Err(_) => {}
        }
        if known.is_empty() {
            channels.remove(&channel);
        }
        result
    }
}

/// Whether all that `old` would refuse is refused anyway once `saved` is saved.
fn outdates(saved: &Version, old: &Version) -> bool {
    saved.is_ours == old.is_ours
        && (old.number < saved.number || old.number == saved.number && old.origin.precedes(saved.origin))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_items_of_a_batch_stand_in_order_between_the_calls_around_it() {
        let (knowledge, [before, batch, after]) = (Knowledge::new(), [(); 3].map(|()| Moment::now()));
        let origins = [(before, 9), (batch, 0), (batch, 1), (after, 0)]
            .map(|(arrived, index)| knowledge.origin(ChannelId(1), arrived, index));
        assert!(origins.is_sorted_by(|earlier, later| earlier.precedes(*later) && !later.precedes(*earlier)));
    }
}
