//! The records that a frame's payload is a run of.
//!
//! A freeze names the channel's state several times over, and a state can take 200 KB. So a state that the
//! channel's record already holds is logged as its digest, and a freeze takes as little log for any channel.

use std::{
    io,
    mem::{Discriminant, discriminant},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelName, ChannelState, Digest, NodeId};
use quorum::{Change, Channel, Chosen, Seal, Stamp, Tail, ValueName};

use crate::{
    durable_witness::{Anchor, WitnessId},
    frame::Link,
};

/// The first byte of a log record.
pub(crate) const OPENED: u8 = 0;
pub(crate) const CHANGE: u8 = 1;
pub(crate) const ABRIDGED_CHANGE: u8 = 2;
pub(crate) const NEW_WITNESS: u8 = 3;
pub(crate) const SHIPPED: u8 = 4;
/// Begins a frame that has the records of the one that it names. They are replayed before all others from there on.
pub(crate) const LATE_COPY: u8 = 5;

/// What the log says of the store's other parts.
#[derive(Default)]
pub(crate) struct Named {
    /// The last one.
    pub witness: Option<WitnessId>,
    /// Its changes rely on rows that were shipped into this generation of the history, and are in no log.
    pub history_generation: u64,
    /// The last frame that came as a late copy. It is in no chain.
    pub late_copy: Option<Link>,
}

impl Named {
    pub fn anchor_after(&self, checkpoints: Anchor) -> Anchor {
        Anchor {
            id: self.witness.unwrap_or(checkpoints.id),
            link: self.late_copy.unwrap_or(checkpoints.link),
        }
    }
}

/// What was left out of a change, because the record that it was made to holds it.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LeftOut {
    saved: Option<Digest>,
    /// With the tail's stamp, and whether it is checked.
    tail: Option<(Digest, Stamp, bool)>,
    chosen: Option<Digest>,
}

pub(crate) struct Entry {
    pub change: Change,
    left_out: Option<Box<LeftOut>>,
}

pub(crate) fn decode_all(mut payload: &[u8], named: &mut Named) -> io::Result<Vec<Entry>> {
    let mut entries = Vec::new();
    while let Some(&kind) = payload.split_off_first() {
        let left_out = match kind {
            OPENED => {
                <[u8; 32]>::deserialize(&mut payload)?;
                continue;
            }
            NEW_WITNESS => {
                named.witness = Some(WitnessId::deserialize(&mut payload)?);
                continue;
            }
            SHIPPED => {
                named.history_generation = named.history_generation.max(u64::deserialize(&mut payload)?);
                continue;
            }
            LATE_COPY => {
                named.late_copy = Some(Link::deserialize(&mut payload)?);
                continue;
            }
            CHANGE => None,
            ABRIDGED_CHANGE => Some(BorshDeserialize::deserialize(&mut payload)?),
            other => return Err(io::Error::other(format!("unknown kind of record {other}"))),
        };
        entries.push(Entry { change: Change::deserialize(&mut payload)?, left_out });
    }
    Ok(entries)
}

fn held_state(held: &Channel, digest: Digest) -> Option<&Arc<ChannelState>> {
    held.states().find(|state| state.digest == digest)
}

fn chosen_in(seal: &mut Seal) -> Option<&mut Chosen> {
    seal.choice.as_mut().map(|choice| &mut choice.state)
}

/// The change without the states that `held` has, if it names any. `held` is asked for only if it may.
pub(crate) fn abridge<'a>(
    change: &Change,
    held: impl FnOnce() -> Option<&'a Channel>,
) -> Option<(LeftOut, Change)> {
    let held = matches!(change, Change::Seal { .. } | Change::Merge { .. }).then(held)??;
    let take = |slot: &mut Option<Arc<ChannelState>>| {
        slot.take_if(|state| held_state(held, state.digest) == Some(state)).map(|state| state.digest)
    };
    let take_chosen =
        |chosen: &mut Chosen| take(&mut chosen.whole().cloned()).inspect(|_| *chosen = Chosen::NoState);
    let (mut change, mut left_out) = (change.clone(), LeftOut::default());
    match &mut change {
        Change::Seal { seal, .. } => left_out.chosen = chosen_in(seal).and_then(take_chosen),
        Change::Merge { record, .. } => {
            let Channel { saved, tail, seal, .. } = Arc::make_mut(record);
            let is_held = |tail: &mut Arc<Tail>| {
                held.tail.as_ref().is_some_and(|held| held.update == tail.update && held.state == tail.state)
            };
            left_out = LeftOut {
                saved: take(saved),
                tail: tail.take_if(is_held).map(|tail| (tail.state.digest, tail.stamp, tail.checked)),
                chosen: seal.as_mut().map(Arc::make_mut).and_then(chosen_in).and_then(take_chosen),
            };
        }
        _ => {}
    }
    (left_out != LeftOut::default()).then_some((left_out, change))
}

/// What a change is made to. The order of two changes matters only if that is the same.
#[derive(PartialEq)]
enum Subject {
    Channel(ChannelName),
    Value(ValueName),
    Node(NodeId),
    /// What a replica has only one of.
    Single(Discriminant<Change>),
}

fn subject(change: &Change) -> Subject {
    match change {
        Change::PutValue(value) | Change::CopyValue(value) => Subject::Value(value.id),
        Change::ForgetValue(value) | Change::DamagedValue(value) => Subject::Value(value.id),
        Change::Promises(node, _) => Subject::Node(*node),
        _ => change.channel().map_or(Subject::Single(discriminant(change)), Subject::Channel),
    }
}

pub(crate) fn shares_subject(change: &Change, others: &[Entry]) -> bool {
    others.iter().any(|other| subject(&other.change) == subject(change))
}

impl From<Change> for Entry {
    fn from(change: Change) -> Self {
        Self { change, left_out: None }
    }
}

impl Entry {
    /// The change as it was made. `None` if `held` lacks what was left out.
    pub fn in_full(self, held: Option<&Channel>) -> Option<Change> {
        let Self { mut change, left_out } = self;
        let Some(left_out) = left_out else { return Some(change) };
        let (LeftOut { saved, tail, chosen }, held) = (*left_out, held?);
        let seal = match &mut change {
            Change::Seal { seal, .. } => Some(seal),
            Change::Merge { record, .. } => {
                let record = Arc::make_mut(record);
                if let Some(digest) = saved {
                    record.saved = Some(held_state(held, digest)?.clone());
                }
                if let Some((digest, stamp, checked)) = tail {
                    let held = held.tail.as_ref().filter(|held| held.state.digest == digest)?;
                    record.tail = Some(Arc::new(Tail { stamp, checked, ..Tail::clone(held) }));
                }
                record.seal.as_mut().filter(|_| chosen.is_some()).map(Arc::make_mut)
            }
            _ => None,
        };
        if let Some(digest) = chosen {
            *chosen_in(seal?)? = Chosen::Whole(held_state(held, digest)?.clone());
        }
        Some(change)
    }
}
