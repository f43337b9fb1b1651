//! The incoming HTLCs that LDK may forward before the replicas can count them against the fee wallet. It does no I/O.
//!
//! Each is booked as it is added, since its payer chooses when to free it. Opening an onion is dear, so it counts as a
//! forward until it is failed, claimed, or counted by the replicas.

use std::{
    collections::HashMap,
    mem,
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
/// A flood of HTLCs that find no room must not have all channels listed for each.
const LOOK_AT_MOST_EVERY: Duration = Duration::from_millis(20);
/// A quarter of fewer forwards is no room for another.
const MANY: usize = 4;

pub(crate) type Link = (PublicKey, LdkChannelId);

#[derive(Clone, Copy)]
pub(crate) struct Measure {
    pub cover: Cover,
    /// It counts every step that was saved by then.
    pub as_of: Instant,
}

/// With the HTLC's amount in satoshis.
#[derive(Clone, Copy, PartialEq)]
enum Booking {
    /// It is declined, or pays the node.
    NoForward,
    Uncounted(u64),
    /// The replicas' measure has its forward.
    Counted(u64),
}

/// One channel's, by their ids.
#[derive(Default)]
struct Incoming {
    /// Added and not signed for, which LDK does not list.
    unsigned: HashMap<u64, Booking>,
    signed: HashMap<u64, Booking>,
}

impl Incoming {
    fn amounts_sat(&self, with_counted: bool) -> impl Iterator<Item = u64> {
        self.unsigned.values().chain(self.signed.values()).filter_map(move |booking| match *booking {
            Booking::Uncounted(sat) => Some(sat),
            Booking::Counted(sat) => with_counted.then_some(sat),
            Booking::NoForward => None,
        })
    }
}

/// Between two looks at LDK's channels it only grows, so it may count too much and never too little.
#[derive(Default)]
pub(crate) struct Bursts {
    links: HashMap<Link, Incoming>,
    /// When each outgoing HTLC was first seen to be saved, unless it is from before the start.
    saved_at: HashMap<(LdkChannelId, u64), Option<Instant>>,
    looked_at: Option<Instant>,
}

impl Bursts {
    /// One that cannot be forwarded has no amount.
    pub fn added(&mut self, link: Link, id: u64, sat: Option<u64>) {
        let booking = sat.map_or(Booking::NoForward, Booking::Uncounted);
        self.links.entry(link).or_default().unsigned.insert(id, booking);
    }

    pub fn is_adding(&self, link: Link) -> bool {
        self.links.get(&link).is_some_and(|incoming| !incoming.unsigned.is_empty())
    }

    pub fn signed(&mut self, link: Link) {
        if let Some(Incoming { unsigned, signed }) = self.links.get_mut(&link) {
            signed.extend(unsigned.drain());
        }
    }

    pub fn disconnected(&mut self, peer: PublicKey) {
        self.links
            .iter_mut()
            .filter(|((other, _), _)| *other == peer)
            .for_each(|(_, it)| it.unsigned.clear());
    }

    /// What the wallet would have to hold with one more HTLC on that channel, if it holds less. A channel has to leave
    /// a quarter as much free as its own take, so that no one payer stops the others.
    pub fn uncovered_need_sat(&self, link: Link, sat: u64, cover: &Cover) -> Option<u64> {
        let own = |with_counted| {
            self.links.get(&link).into_iter().flat_map(move |it| it.amounts_sat(with_counted)).chain([sat])
        };
        let others = self.links.iter().filter(|(other, _)| **other != link);
        let others_sat: u64 = others.map(|(_, it)| cover.cost_of_forwards(it.amounts_sat(false))).sum();
        let room_sat =
            if own(true).count() > MANY { cover.unpadded().cost_of_forwards(own(true)) / 4 } else { 0 };
        let wanted_sat = cover.wanted_sat(others_sat + cover.cost_of_forwards(own(false)) + room_sat);
        let is_too_small = sat < cover.least_htlc_sat;
        (is_too_small || wanted_sat > cover.held_sat).then_some(wanted_sat)
    }

    pub fn is_look_due(&self, now: Instant) -> bool {
        self.looked_at.is_none_or(|then| now >= then + LOOK_EVERY && !self.links.is_empty())
    }

    pub fn may_count_too_much(&self, now: Instant) -> bool {
        self.looked_at.is_none_or(|then| now >= then + LOOK_AT_MOST_EVERY)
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
        self.saved_at = saved_at;
        let mut before = mem::take(&mut self.links);
        for channel in channels {
            let link = (channel.counterparty.node_id, channel.channel_id);
            let Incoming { unsigned, signed: booked } = before.remove(&link).unwrap_or_default();
            // The replicas never see an offer on an adopted channel, so it stands only for an HTLC that is not theirs.
            let onward: &[bool] = if is_adopted(channel.channel_id) { &[true, false] } else { &[false] };
            let mut signed = HashMap::new();
            for htlc in channel.pending_inbound_htlcs.iter().filter(|it| !unsigned.contains_key(&it.htlc_id))
            {
                let mut keys = onward.iter().map(|is_adopted| (htlc.payment_hash, *is_adopted));
                let twins =
                    keys.find(|key| counted.get(key) > Some(&0)).and_then(|key| counted.get_mut(&key));
                let booking = match (&htlc.state, twins) {
                    _ if booked.get(&htlc.htlc_id) == Some(&Booking::NoForward) => Booking::NoForward,
                    (Some(Committed), Some(twins)) => {
                        *twins -= 1;
                        Booking::Counted(htlc.amount_msat / 1000)
                    }
                    (Some(Committed | AwaitingRemoteRevokeToAdd), _) => {
                        Booking::Uncounted(htlc.amount_msat / 1000)
                    }
                    _ => continue,
                };
                signed.insert(htlc.htlc_id, booking);
            }
            if unsigned.len() + signed.len() > 0 {
                self.links.insert(link, Incoming { unsigned, signed });
            }
        }
    }
}
