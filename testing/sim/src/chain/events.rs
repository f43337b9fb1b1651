//! Judges the events that a node could be sent: each replica's own, as soon as it has them.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid, hashes::Hash};
use channel::{ChannelName, Direction, Htlc, NodeId, PaymentHash, Preimage, tx::funding_outpoint};
use quorum::{Answer, Cursor, Event, FailedHtlc};

use super::OnChain;
use crate::{oracle::channel_of, world::World};

/// A refund cannot be taken back.
const FINAL_DEPTH: u32 = 6;

#[derive(Default)]
pub struct Told {
    cursors: BTreeMap<(u8, NodeId), Cursor>,
    failed: BTreeSet<(ChannelName, PaymentHash, u32)>,
    taken_back: BTreeSet<(ChannelName, PaymentHash, u32)>,
    paid: BTreeSet<(ChannelName, PaymentHash)>,
    /// The first block that came after a preimage for a frozen channel was acknowledged, on whichever channel.
    saved_before: BTreeMap<(ChannelName, PaymentHash), u32>,
}

/// What the chain shows of the HTLCs with one hash and expiry that we offered.
#[derive(Debug, PartialEq)]
enum Fate {
    Claimable,
    Claimed,
    /// From the block at this height on, the counterparty could not claim them.
    Lost {
        height: u32,
        is_absent: bool,
    },
}

impl World {
    pub fn judge_events(&mut self, index: u8) {
        for node in self.plan.nodes.clone() {
            let (Some(on_chain), Some(process)) = (&mut self.chain, &self.hosts[usize::from(index)].process)
            else {
                return;
            };
            let cursor = on_chain.told.cursors.entry((index, node)).or_default();
            let Answer::Events { events, next } = process.replica.events_after(node, *cursor) else {
                unreachable!("events are answered with events")
            };
            *cursor = next;
            for event in events {
                let is_own = channel_of(&event).is_none_or(|channel| channel.node == node);
                require!(self.record, is_own, "a node gets only its own", "{node} is told {event:?}");
                self.judge_event(event);
            }
        }
    }

    fn judge_event(&mut self, event: Event) {
        match event {
            Event::Frozen { channel, holder_number } => {
                let frozen = self.oracle.frozen(channel).map(|state| state.holder_number());
                require!(self.record, frozen == Some(holder_number), "an event is true", "{event:?}");
            }
            Event::FundingSpent { txid, .. } => {
                let has_confirmed = self.truth().confirmed_at.contains_key(&Txid::from_byte_array(txid));
                require!(self.record, has_confirmed, "an event is true", "{event:?}");
            }
            Event::Preimage { channel, preimage } => {
                self.record.hit("event", "a preimage is told");
                let is_new = self.told().paid.insert((channel, preimage.hash()));
                let has_changed = is_new && self.is_taken_back(channel, preimage.hash());
                require!(self.record, !has_changed, "a failed HTLC is never paid", "{event:?}");
            }
            Event::HtlcFailed { channel, htlc } => {
                self.record.hit("event", "a failure is told");
                self.judge_failure(channel, htlc);
                let name = (channel, htlc.payment_hash, htlc.cltv_expiry);
                self.told().failed.insert(name);
                self.told().taken_back.extend((!htlc.is_absent).then_some(name));
                let has_changed = self.truth().told.paid.contains(&(channel, htlc.payment_hash))
                    && self.is_taken_back(channel, htlc.payment_hash);
                require!(self.record, !has_changed, "an HTLC has one outcome", "{event:?}");
            }
            Event::HtlcUnclaimed { htlc, .. } => {
                let is_true =
                    self.truth().height() > htlc.cltv_expiry + FINAL_DEPTH && htlc.claimable_sat > 0;
                require!(self.record, is_true, "an event is true", "{event:?}");
            }
            // The rules for pruning and for alarms judge these.
            Event::Resolved { .. } | Event::Alarm { .. } => {}
        }
    }

    pub fn was_taken_back(&self, node: Option<NodeId>, hash: PaymentHash) -> bool {
        let mut all = self.truth().told.taken_back.iter();
        all.any(|(id, failed, _)| *failed == hash && node.is_none_or(|node| node == id.node))
    }

    /// Whether the node has been told that of each of the channel's HTLCs with this hash.
    fn is_taken_back(&self, id: ChannelName, hash: PaymentHash) -> bool {
        let htlcs = self.oracle.frozen(id).into_iter().flat_map(|state| state.live_htlcs());
        let mut htlcs =
            htlcs.filter(|htlc| htlc.payment_hash == hash && htlc.direction == Direction::Offered).peekable();
        htlcs.peek().is_some()
            && htlcs.all(|htlc| self.truth().told.taken_back.contains(&(id, hash, htlc.cltv_expiry)))
    }

    fn judge_failure(&self, id: ChannelName, htlc: FailedHtlc) {
        let fate = self.fate(id, htlc.payment_hash, htlc.cltv_expiry);
        let Fate::Lost { height, is_absent } = fate else {
            return self.record.fail("a paid HTLC never fails", format!("{htlc:?} of {id} is {fate:?}"));
        };
        let final_at = height + FINAL_DEPTH - 1;
        let is_true = self.truth().height() >= final_at && is_absent == htlc.is_absent;
        require!(self.record, is_true, "an event is true", "{htlc:?} of {id} is {fate:?}");
        let saved_before = self.truth().told.saved_before.get(&(id, htlc.payment_hash));
        require!(
            self.record,
            !is_absent || saved_before.is_none_or(|at| *at > final_at),
            "a paid HTLC never fails",
            "{htlc:?} of {id}"
        );
    }

    /// To be called before each block.
    pub(super) fn note_saved_preimages(&mut self) {
        let next = self.truth().height() + 1;
        for key in self.oracle.paid_on_frozen_channels() {
            self.record.path(self.is_taken_back(key.0, key.1), "a failed payment's retry is paid");
            self.told().saved_before.entry(key).or_insert(next);
        }
    }

    /// Once a channel is pruned, each HTLC that we offered in our last commitment has had its event.
    pub(super) fn check_fates_told(&self, id: ChannelName) -> Result<(), String> {
        let Told { failed, paid, .. } = &self.truth().told;
        let ours = self.oracle.frozen(id).and_then(|state| state.holder.as_ref());
        let htlcs = ours.into_iter().flat_map(|ours| ours.commitment.htlcs.iter());
        for &Htlc { payment_hash, cltv_expiry, .. } in
            htlcs.filter(|htlc| htlc.direction == Direction::Offered)
        {
            let processes = self.hosts.iter().filter_map(|host| host.process.as_ref());
            let mut records = processes.map(|process| process.replica.image().channels.get(&id));
            let is_kept = records.all(|record| {
                record.is_some_and(|record| record.preimages().any(|kept| kept.hash() == payment_hash))
            });
            let is_paid = paid.contains(&(id, payment_hash));
            let saved_before = self.truth().told.saved_before.get(&(id, payment_hash));
            let is_told = match self.fate(id, payment_hash, cltv_expiry) {
                // A claim in a mempool may have lost to our timeout.
                Fate::Lost { is_absent: false, .. } => {
                    failed.contains(&(id, payment_hash, cltv_expiry)) || (is_paid && is_kept)
                }
                _ if saved_before.is_some() => is_paid && is_kept,
                Fate::Claimed => is_paid && is_kept,
                Fate::Lost { .. } => is_paid || failed.contains(&(id, payment_hash, cltv_expiry)),
                Fate::Claimable => true,
            };
            if !is_told {
                return Err(format!("the HTLC {payment_hash:?} of {id}, whose preimage is told: {is_paid}"));
            }
        }
        Ok(())
    }

    fn fate(&self, id: ChannelName, hash: PaymentHash, expiry: u32) -> Fate {
        let spend = |outpoint| self.truth().confirmed_spend(outpoint);
        let Some(params) = self.oracle.frozen(id).map(|state| &state.params) else { return Fate::Claimable };
        let Some((close, mut height)) = spend(funding_outpoint(params)) else { return Fate::Claimable };
        let txid = close.compute_txid();
        let built = self.commitment_with(txid, id, params);
        let outputs = built.iter().flat_map(|built| &built.htlcs).filter(|output| {
            let htlc = &output.htlc;
            (htlc.direction, htlc.payment_hash, htlc.cltv_expiry) == (Direction::Offered, hash, expiry)
        });
        let name = (Direction::Offered, hash, expiry);
        let twins = |one: &channel::Commitment| {
            one.htlcs.iter().filter(|it| (it.direction, it.payment_hash, it.cltv_expiry) == name).count()
        };
        let listed =
            self.oracle.frozen(id).into_iter().flat_map(|state| state.live_commitments()).map(twins).max();
        let is_absent = outputs.clone().count() < listed.unwrap_or(0).max(1);
        for output in outputs {
            let Some((spender, spent_at)) = spend(OutPoint::new(txid, output.vout)) else {
                return Fate::Claimable;
            };
            let items = spender.input.iter().flat_map(|input| &input.witness);
            if items.filter_map(|item| item.try_into().ok()).any(|shown| Preimage(shown).hash() == hash) {
                return Fate::Claimed;
            }
            height = height.max(spent_at);
        }
        Fate::Lost { height, is_absent }
    }

    fn truth(&self) -> &OnChain {
        self.chain.as_ref().expect("only a run with a chain does this")
    }

    fn told(&mut self) -> &mut Told {
        &mut self.chain.as_mut().expect("only a run with a chain does this").told
    }
}
