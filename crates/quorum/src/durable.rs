//! What a replica keeps on disk: an image, and the changes that make up its log.

use std::{mem, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelName, ChannelState, Digest, HistoryRow, NodeId, Update};
use signer::Certificate;

use crate::{
    Birth, Breach, BrokenInvariant, Channel, Channels, Damage, Epoch, Extent, Fact, FirstBids, Gap,
    Incarnation, LastVote, Lives, Promises, PromisesByNode, Record, Registers, ReplicaSet, Resumptions, Seal,
    Setback, Stamp, Tail, Tokens, Tripwire, Value, ValueSummary, Vector, invariants, shares::AttemptId,
};

/// After this many new HTLCs a channel's history row lists the older pending ones again. A penalty reads back only
/// as far as such a row, which takes about 0.1 s, and history grows by 1.5% at most.
pub const HTLCS_BETWEEN_FULL_ROWS: u64 = 1 << 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Meta {
    pub vector: Vector,
    /// This and the next are the first node's.
    pub promised: Epoch,
    pub announced: Epoch,
    /// Trusted for every channel. The store keeps a witness only while this holds.
    pub trusted: bool,
    /// The store was found empty, damaged or old, and has not been rebuilt yet.
    pub blank: bool,
    pub extent: Extent,
    /// `None` until the store belongs to a cluster.
    pub birth: Option<Birth>,
    /// The newest incarnation in which each replica is known to have finished a rejoin.
    pub rejoined: Vector,
    /// The last incarnation in which this store had the pages to rejoin. From then on it may vote, so the witnesses
    /// follow it, and no longer the disk that it replaces.
    pub admitted: Incarnation,
    /// What is left of the wait for a proof. It is believed only under a witness.
    pub proof_wait_s: u8,
    /// This store holds all that was saved with these replicas' votes, and has helped none of them rejoin since.
    pub excluded: ReplicaSet,
    /// Tells this cluster from others of the first release's birth. Empty for any other birth.
    pub origin: Lives,
    pub tripwire: Tripwire,
    pub setback: Setback,
    /// Follows from the log's changes, so counting a vote takes no room. The first is written out, since a log of 0.6.0
    /// must count none: its checkpoints kept no count, so an older copy could seem to have voted more.
    pub last_vote: LastVote,
    /// Drawn anew whenever a store earns trust with no trusted peers to vouch for its data, as images must. The highest spreads.
    pub cold_start: Incarnation,
}

impl Meta {
    /// What a change makes of it.
    pub fn follow(&mut self, change: &Change) {
        if let Change::Meta(meta) = change {
            *self = Self { last_vote: self.last_vote.max(meta.last_vote), ..*meta };
        } else if change.is_vote() && self.last_vote != LastVote::default() {
            self.last_vote = LastVote { life: self.admitted, count: self.last_vote.count + 1 };
        }
    }

    /// A store with no birth also gives up its name, so that no copy of a founding store founds again.
    pub fn lost(self) -> Self {
        let rejoined = if self.birth.is_some() { self.rejoined } else { Vector::default() };
        Self { trusted: false, blank: true, extent: Extent::EveryRecord, rejoined, ..self }
    }
}

/// What the store could prove about itself when it opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// It holds everything that the replica ever answered for.
    Witnessed,
    /// It is whole after a reboot, and the operator has it trusted as soon as it has claimed its mark.
    Exact,
    /// It passes through its durable witness, so it is old only if both were rolled back.
    Unproven,
    /// No witness speaks for it or against it. An original disk on a new machine is like that, and so is a backup.
    Unwitnessed,
    /// It was empty, any record may be damaged, or a witness shows that it is old.
    Blank,
}

/// One record of the log. The numbers and fields are stored: a change of another shape takes a new number.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Change {
    Meta(Meta) = 0,
    /// Makes an update, which must follow the saved state, the tail.
    Accept {
        update: Arc<Update>,
        stamp: Stamp,
    } = 1,
    /// The tail is known saved.
    Settle(ChannelName) = 2,
    /// A signer has checked the tail.
    Judge {
        channel: ChannelName,
        valid: bool,
    } = 3,
    Facts {
        channel: ChannelName,
        facts: Vec<Fact>,
    } = 4,
    Seal {
        channel: ChannelName,
        seal: Seal,
    } = 5,
    /// The accepted choice has its certificate.
    Certify {
        channel: ChannelName,
        certificate: Certificate,
    } = 6,
    /// A peer's record, with the history rows that lead up to its saved state.
    Merge {
        record: Arc<Channel>,
        history: Vec<HistoryRow>,
    } = 7,
    /// From the writer.
    PutValue(Value) = 8,
    /// From a peer, which is no vote.
    CopyValue(Value) = 9,
    /// The record that is merged next comes without these rows, which no peer could give.
    Gap(Gap) = 10,
    /// Voids the tails of earlier epochs that would follow the saved state.
    Veto {
        channel: ChannelName,
        epoch: Epoch,
    } = 11,
    /// A rejoin has found that the tail was never saved.
    DropTail(ChannelName) = 12,
    /// The replica gives its share for a tail that it had copied, or had accepted under another vector.
    AcceptAgain(ChannelName) = 14,
    /// The node's `cltv_expiry_delta`, from the update that is accepted next.
    ExpiryDelta {
        channel: ChannelName,
        blocks: u16,
    } = 20,
    FirstBids {
        channel: ChannelName,
        bids: FirstBids,
    } = 21,
    /// Of any node but the first.
    Promises(NodeId, Promises) = 40,
    /// Its bytes are damaged, and no peer has them. Only a store that is lost may forget what it held.
    ForgetValue(ValueSummary) = 45,
    /// A put whose bytes no peer can give.
    DamagedValue(ValueSummary) = 46,
    /// It goes to the durable witness and not to the log, so a full disk goes on marking.
    Tokens(Tokens) = 47,
    Resumptions(Box<Resumptions>) = 48,
}

/// A change, with what it did to the image.
#[derive(Clone, Debug)]
pub struct Write {
    pub change: Change,
    /// The record after the change. Once it is pruned, the channel's history may go.
    pub channel: Option<Arc<Channel>>,
    /// New rows of that channel's history. A row may be written more than once, always with the same contents.
    pub history: Vec<HistoryRow>,
    /// The value after the change, unless a later one stands.
    pub value: Option<Value>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Image {
    pub meta: Meta,
    /// No entry ever leaves.
    pub added_nodes: PromisesByNode,
    pub resumptions: Resumptions,
    pub channels: Channels,
    /// Their bytes are in the store alone.
    pub values: Registers<ValueSummary>,
    /// Present while the store is lost only for some records.
    pub damage: Option<Damage>,
    /// From the durable witness, if that shows the store to be whole.
    pub tokens: Tokens,
}

impl Change {
    /// Whether others may count on this store for it.
    pub fn is_vote(&self) -> bool {
        matches!(self, Self::Accept { .. } | Self::AcceptAgain(_) | Self::PutValue(_) | Self::Seal { .. })
    }

    /// A store that missed the writer's request holds as much as one that voted, and its image lacks as much.
    pub fn copies_what_is_saved(&self) -> bool {
        matches!(self, Self::CopyValue(_))
            || matches!(self, Self::Merge { record, .. } if record.saved.is_some())
    }

    /// False for what can be learned again, and so may wait for a flush that something else needs.
    pub fn needs_flush(&self) -> bool {
        !matches!(self, Self::Settle(_) | Self::Judge { .. })
    }

    pub fn channel(&self) -> Option<ChannelName> {
        match self {
            Self::Meta(_)
            | Self::Promises(..)
            | Self::PutValue(_)
            | Self::CopyValue(_)
            | Self::ForgetValue(_)
            | Self::DamagedValue(_)
            | Self::Tokens(_)
            | Self::Resumptions(_)
            | Self::Gap(_) => None,
            Self::Accept { update, .. } => Some(update.channel),
            Self::Merge { record, .. } => Some(record.id),
            Self::Settle(channel)
            | Self::DropTail(channel)
            | Self::AcceptAgain(channel)
            | Self::Judge { channel, .. }
            | Self::Veto { channel, .. }
            | Self::Facts { channel, .. }
            | Self::ExpiryDelta { channel, .. }
            | Self::FirstBids { channel, .. }
            | Self::Seal { channel, .. }
            | Self::Certify { channel, .. } => Some(*channel),
        }
    }

    /// The record after this change, and its new history. `state` spares an `Accept` working it out again.
    fn applied_to(
        &self,
        before: &Channel,
        vector: &Vector,
        state: Option<Arc<ChannelState>>,
    ) -> Result<(Channel, Vec<HistoryRow>), Breach> {
        let (mut record, mut rows) = (before.clone(), Vec::new());
        // An invalid tail never had a secret or a receipt.
        let may_displace = before.tail.is_some() && !matches!(self, Self::Judge { .. } | Self::Settle(_));
        match self {
            Self::Meta(_)
            | Self::Promises(..)
            | Self::PutValue(_)
            | Self::CopyValue(_)
            | Self::ForgetValue(_)
            | Self::DamagedValue(_)
            | Self::Tokens(_)
            | Self::Resumptions(_)
            | Self::Gap(_) => {}
            Self::Merge { record: theirs, .. } if record.pruned => record.merge(theirs),
            _ if record.pruned => {}
            Self::Accept { update, stamp } => {
                // The update was judged when it was taken, perhaps by a release with other rules.
                let state = match state {
                    Some(state) => state,
                    None => ChannelState::after(record.saved.as_deref(), update, update.digest())
                        .map_err(Breach::DoesNotFollow)?
                        .into(),
                };
                record.tail =
                    Some(Arc::new(Tail { update: update.clone(), state, stamp: *stamp, checked: false }));
            }
            Self::Settle(_) => {
                if let Some(tail) = record.tail.take() {
                    let (row, before) = (tail.state.history_row(record.saved.as_deref()), record.past_htlcs);
                    record.past_htlcs =
                        before.saturating_add(row.as_ref().map_or(0, |row| row.htlcs.len() as u64));
                    let lists_all =
                        before / HTLCS_BETWEEN_FULL_ROWS != record.past_htlcs / HTLCS_BETWEEN_FULL_ROWS;
                    rows.extend(if lists_all { tail.state.history_row(None) } else { row });
                    let past_rows = if record.saved.is_none() { Some(0) } else { record.past_rows };
                    record.past_rows = past_rows.and_then(|count| count.checked_add(rows.len() as u32));
                    let ended = record.ended_offers().after_in(record.saved.as_deref(), &tail.update.step);
                    (record.saved, record.veto) = (Some(tail.state.clone()), None);
                    record.drop_spent_facts();
                    let place = record.facts.partition_point(|fact| *fact < Fact::EndedOffer(0));
                    record.facts.splice(place..place, ended.0.into_iter().map(Fact::EndedOffer));
                    record.shares.drop_reached(Some(&tail.state));
                    record.set_expiry_delta(record.expiry_deltas.current);
                }
            }
            Self::Judge { valid, .. } => record.judge_tail(*valid),
            Self::DropTail(_) => record.tail = None,
            Self::AcceptAgain(_) => {}
            Self::Veto { epoch, .. } => {
                record.veto = record.veto.max(Some(*epoch));
                record.apply_veto();
            }
            Self::Facts { facts, .. } => record.add_facts(facts),
            Self::ExpiryDelta { blocks, .. } => record.set_expiry_delta(*blocks),
            Self::FirstBids { bids, .. } => record.first_bids.merge(bids),
            Self::Seal { seal, .. } => record.merge_seal(seal),
            Self::Certify { certificate, .. } => {
                if let Some(choice) =
                    record.seal.as_mut().and_then(|seal| Arc::make_mut(seal).choice.as_mut())
                {
                    choice.certificate = Some(certificate.clone());
                }
            }
            Self::Merge { record: theirs, history } => {
                record.merge(theirs);
                rows.clone_from(history);
            }
        }
        if may_displace && !record.pruned {
            record.keep_accepted(before.states());
        }
        if record.tail_digest() != before.tail_digest() {
            record.shares.forget_own();
        }
        if let (Self::Accept { .. } | Self::AcceptAgain(_), Some(tail)) = (self, &record.tail) {
            record.shares.give(AttemptId::of(tail.stamp, vector));
        }
        Ok((record, rows))
    }
}

pub fn next_state(
    record: &Channel,
    update: &Update,
    digest: Digest,
) -> Result<Arc<ChannelState>, channel::Invalid> {
    ChannelState::apply(record.saved.as_deref(), update, digest).map(Arc::new)
}

impl Image {
    /// The channels' records. The store itself knows where each value lies.
    pub fn records(&self) -> impl Iterator<Item = Record> {
        self.channels.values().cloned().map(Record::Channel)
    }

    /// Applies a change. Changes must be applied exactly once and in order.
    ///
    /// # Panics
    /// If the change would break an invariant.
    pub fn apply(&mut self, change: Change) -> Write {
        self.apply_with(change, None).0
    }

    /// Applies a change from the log. It judges nothing, and never skips a change.
    pub fn replay(&mut self, change: Change) -> Result<Write, BrokenInvariant> {
        self.try_apply(change, None).map(|(write, _)| write)
    }

    /// Also returns the record that was replaced.
    pub fn apply_with(
        &mut self,
        change: Change,
        state: Option<Arc<ChannelState>>,
    ) -> (Write, Option<Arc<Channel>>) {
        self.try_apply(change, state).unwrap_or_else(|broken| panic!("{broken}"))
    }

    fn try_apply(
        &mut self,
        change: Change,
        state: Option<Arc<ChannelState>>,
    ) -> Result<(Write, Option<Arc<Channel>>), BrokenInvariant> {
        if let Change::Promises(node, promises) = change {
            self.added_nodes.insert(node, promises);
        }
        if let Change::Resumptions(resumptions) = &change {
            self.resumptions.clone_from(resumptions);
        }
        self.meta.follow(&change);
        if let Change::Tokens(tokens) = change {
            self.tokens = tokens;
        }
        if let Change::Meta(meta) = change {
            self.damage.take_if(|_| meta.extent == Extent::EveryRecord);
        }
        if let Change::DamagedValue(value) = change {
            self.values.merge(value);
        }
        let value = match &change {
            Change::PutValue(value) | Change::CopyValue(value) => {
                (self.values.merge(value.summary()).stamp == value.stamp).then(|| value.clone())
            }
            Change::ForgetValue(lost) if self.values.get(lost.id) == Some(lost) => {
                let never_put = Value { id: lost.id, stamp: Stamp::default(), bytes: Arc::default() };
                self.values.replace(never_put.summary());
                Some(never_put)
            }
            _ => None,
        };
        let Some(id) = change.channel() else {
            return Ok((Write { change, channel: None, history: Vec::new(), value }, None));
        };
        let broken = |what| BrokenInvariant { channel: id, what };
        let slot = self.channels.slot(id);
        let (record, history) = change.applied_to(slot, &self.meta.vector, state).map_err(broken)?;
        invariants::check(slot, &record).map_err(broken)?;
        let before = mem::replace(slot, Arc::new(record));
        Ok((Write { change, channel: Some(slot.clone()), history, value }, Some(before)))
    }
}
