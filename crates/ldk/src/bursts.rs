//! The incoming HTLCs that LDK may forward before the replicas can count them against the fee wallet. It does no I/O.
//!
//! One `revoke_and_ack` frees up to 483 for LDK to forward, so the question is put before LDK gets that message. Only
//! LDK can open their onions, so each counts as a forward until it is failed, claimed, or counted by the replicas.

use std::{
    collections::{HashMap, HashSet},
    time::{Duration, Instant},
};

use bitcoin::secp256k1::PublicKey;
use client::Cover;
use lightning::ln::channel_state::{
    ChannelDetails,
    InboundHTLCStateDetails::{AwaitingRemoteRevokeToAdd, Committed},
    OutboundHTLCStateDetails,
};

use crate::convert::LdkChannelId;

/// About as often as the replicas measure.
const LOOK_EVERY: Duration = Duration::from_millis(400);

pub(crate) type Link = (PublicKey, LdkChannelId);
/// The amounts of one channel's HTLCs, in satoshis.
type Amounts = Vec<u64>;

#[derive(Clone, Copy)]
pub(crate) struct Measure {
    pub cover: Cover,
    /// It counts every step that was saved by then.
    pub as_of: Instant,
}

/// Between two looks at LDK's channels it only grows, so it may count too much and never too little.
#[derive(Default)]
pub(crate) struct Bursts {
    /// Added and not signed for, which LDK does not list.
    unsigned: HashMap<Link, Amounts>,
    /// The peer's next revocation may free these.
    signed: HashMap<Link, Amounts>,
    /// LDK is about to take a revocation on each.
    revoking: HashSet<Link>,
    free: Vec<Amounts>,
    /// When each outgoing HTLC was first seen to be saved, unless it is from before the start.
    saved_at: HashMap<(LdkChannelId, u64), Option<Instant>>,
    looked_at: Option<Instant>,
}

impl Bursts {
    pub fn added(&mut self, link: Link, amount_msat: u64) {
        self.unsigned.entry(link).or_default().push(amount_msat / 1000);
    }

    pub fn is_adding(&self, link: Link) -> bool {
        self.unsigned.contains_key(&link)
    }

    pub fn signed(&mut self, link: Link) {
        if let Some(amounts) = self.unsigned.remove(&link) {
            self.signed.entry(link).or_default().extend(amounts);
        }
    }

    pub fn disconnected(&mut self, peer: PublicKey) {
        self.unsigned.retain(|(other, _), _| *other != peer);
    }

    /// Returns whether any HTLC is free, or about to be.
    pub fn begin_revocation(&mut self, link: Link) -> bool {
        self.revoking.insert(link);
        self.free.extend(self.signed.remove(&link));
        self.has_free()
    }

    pub fn has_free(&self) -> bool {
        !self.free.is_empty()
    }

    pub fn end_revocation(&mut self, link: Link) {
        self.revoking.remove(&link);
    }

    /// What the wallet would have to hold, if it holds less.
    pub fn uncovered_need_sat(&self, cover: &Cover) -> Option<u64> {
        let cost_sat = self.free.iter().map(|amounts| cover.cost_of_forwards(amounts.iter().copied())).sum();
        Some(cover.wanted_sat(cost_sat)).filter(|wanted_sat| cost_sat > 0 && *wanted_sat > cover.held_sat)
    }

    pub fn is_look_due(&self, now: Instant) -> bool {
        let is_idle = self.unsigned.is_empty() && self.signed.is_empty() && self.free.is_empty();
        self.looked_at.is_none_or(|then| now >= then + LOOK_EVERY && !is_idle)
    }

    /// `now` is after the channels were listed.
    pub fn look(
        &mut self,
        channels: &[ChannelDetails],
        is_adopted: impl Fn(LdkChannelId) -> bool,
        measure: Option<Measure>,
        now: Instant,
    ) {
        let first_seen = self.looked_at.replace(now).map(|_| now);
        let (mut saved_at, mut counted) = (HashMap::new(), HashMap::<_, usize>::new());
        for channel in channels {
            for htlc in &channel.pending_outbound_htlcs {
                let is_saved = htlc.state != Some(OutboundHTLCStateDetails::AwaitingRemoteRevokeToAdd);
                let Some(key) = htlc.htlc_id.filter(|_| is_saved).map(|id| (channel.channel_id, id)) else {
                    continue;
                };
                let since = self.saved_at.get(&key).copied().unwrap_or(first_seen);
                saved_at.insert(key, since);
                if since <= measure.map(|measure| measure.as_of) {
                    *counted.entry((htlc.payment_hash, is_adopted(channel.channel_id))).or_default() += 1;
                }
            }
        }
        let links: HashSet<_> = channels.iter().map(link_of).collect();
        self.unsigned.retain(|link, _| links.contains(link));
        (self.saved_at, self.signed, self.free) = (saved_at, HashMap::new(), Vec::new());
        for channel in channels {
            let (link, mut signed, mut free) = (link_of(channel), Vec::new(), Vec::new());
            // The replicas never see an offer on an adopted channel, so it stands only for an HTLC that is not theirs.
            let onward: &[bool] = if is_adopted(channel.channel_id) { &[true, false] } else { &[false] };
            for htlc in &channel.pending_inbound_htlcs {
                let mut keys = onward.iter().map(|is_adopted| (htlc.payment_hash, *is_adopted));
                let twins =
                    keys.find(|key| counted.get(key) > Some(&0)).and_then(|key| counted.get_mut(&key));
                match (&htlc.state, twins) {
                    (Some(Committed), Some(twins)) => *twins -= 1,
                    (Some(Committed), _) => free.push(htlc.amount_msat / 1000),
                    (Some(AwaitingRemoteRevokeToAdd), _) => signed.push(htlc.amount_msat / 1000),
                    _ => {}
                }
            }
            if self.revoking.contains(&link) {
                free.extend(&signed);
            }
            self.signed.extend((!signed.is_empty()).then_some((link, signed)));
            self.free.extend((!free.is_empty()).then_some(free));
        }
    }
}

fn link_of(channel: &ChannelDetails) -> Link {
    (channel.counterparty.node_id, channel.channel_id)
}
