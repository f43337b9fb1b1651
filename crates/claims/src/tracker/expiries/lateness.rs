//! Agreeing on which received HTLCs came after their preimage, and so set no deadline.
//!
//! A replica that restarts forgets that, and one that was away misses the node's word that such an HTLC is owed
//! after all. Three replicas hear that word, so an HTLC that three call late is late. Short of three, it counts as
//! soon as one replica counts it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelName, Digest, Direction, Htlc};
use quorum::{Channel, MAJORITY, Time};

use crate::engine::Engine;
use crate::gossip::Gossip;
use crate::plan::deadlines::{NEAR, closing_htlcs};
use crate::tracker::Tracker;

const TELL_EVERY: Duration = Duration::from_millis(250);
/// A replica that starts listens for this many tellings, once it may close at all.
const TELLINGS_AWAITED: u8 = 4;
const OPINION_KEEPS: Duration = Duration::from_secs(5);

/// Too long for a payer to find two HTLCs with one print.
type Print = [u8; 16];

fn print(htlc: &Htlc) -> Print {
    *Digest::of(htlc).0.first_chunk().expect("a digest has 32 bytes")
}

/// What one replica makes of a channel's received HTLCs. It leaves out those that it does not hold with their preimage.
#[derive(PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Opinion {
    channel: ChannelName,
    /// The sender has an HTLC near its deadline that came late or that it did not see come, and wants the others' opinions.
    asks: bool,
    late: BTreeSet<Print>,
    counted: BTreeSet<Print>,
}

#[derive(Default)]
pub(super) struct Lateness {
    /// As this replica saw them come.
    own: BTreeMap<ChannelName, Vec<Htlc>>,
    heard: BTreeMap<ChannelName, Heard>,
    next_telling: Time,
    tellings_listened: u8,
}

#[derive(Default)]
struct Heard {
    opinions: BTreeMap<u8, (Time, Opinion)>,
    agreed_late: Vec<Htlc>,
}

impl Lateness {
    fn own(&self, id: ChannelName) -> &[Htlc] {
        self.own.get(&id).map_or(&[], Vec::as_slice)
    }

    pub fn of(&self, id: ChannelName) -> &[Htlc] {
        self.heard.get(&id).map_or(self.own(id), |heard| &heard.agreed_late)
    }

    pub fn awaits_opinions_on(&self, htlc: &Htlc) -> bool {
        is_received(htlc) && self.tellings_listened < TELLINGS_AWAITED
    }

    fn opinions(&self, id: ChannelName) -> impl Iterator<Item = &Opinion> + Clone {
        self.heard.get(&id).into_iter().flat_map(|heard| heard.opinions.values()).map(|(_, opinion)| opinion)
    }

    fn agreed_late(&self, record: &Channel) -> Vec<Htlc> {
        let (own, opinions) = (self.own(record.id), self.opinions(record.id));
        let own_prints = BTreeSet::from_iter(own.iter().map(print));
        let claimable =
            closing_htlcs(record, &[], None).map(|(_, htlc)| htlc).filter(|htlc| is_received(htlc));
        let candidates = BTreeMap::from_iter(claimable.chain(own).map(|htlc| (print(htlc), *htlc)));
        let is_late = |print: &Print| {
            let is_late_here = own_prints.contains(print);
            let votes = opinions.clone().filter(|opinion| opinion.late.contains(print)).count();
            votes + usize::from(is_late_here) >= MAJORITY
                || (is_late_here && !opinions.clone().any(|opinion| opinion.counted.contains(print)))
        };
        candidates.into_iter().filter(|(print, _)| is_late(print)).map(|(_, htlc)| htlc).collect()
    }

    pub fn is_idle(&self) -> bool {
        self.own.is_empty() && self.heard.is_empty() && self.tellings_listened >= TELLINGS_AWAITED
    }
}

fn is_received(htlc: &Htlc) -> bool {
    htlc.direction == Direction::Received
}

impl Tracker {
    pub fn late_htlcs(&self, id: ChannelName) -> &[Htlc] {
        self.expiries.lateness.of(id)
    }
}

impl Engine {
    pub(crate) fn set_late_htlcs(&mut self, id: ChannelName, htlcs: Vec<Htlc>) {
        let own = &mut self.tracker.expiries.lateness.own;
        if htlcs.is_empty() {
            own.remove(&id)
        } else {
            own.insert(id, htlcs)
        };
        self.weigh_opinions(id);
        self.channels.stale.insert(id);
    }

    pub(crate) fn hear_opinion(&mut self, from: u8, opinion: Opinion) {
        let (id, lateness) = (opinion.channel, &mut self.tracker.expiries.lateness);
        let agreed_late = lateness.own(id).to_vec();
        let heard = lateness.heard.entry(id).or_insert(Heard { agreed_late, ..Heard::default() });
        // A payer can keep hundreds of HTLCs in question on each channel, so a repeat must cost little.
        let is_repeat = heard.opinions.get(&from).is_some_and(|(_, last)| *last == opinion);
        heard.opinions.insert(from, (self.now, opinion));
        if !is_repeat {
            self.weigh_opinions(id);
        }
    }

    pub(super) fn tend_lateness(&mut self) {
        let (now, expiries) = (self.now, &mut self.tracker.expiries);
        let lateness = &mut expiries.lateness;
        if now < lateness.next_telling {
            return;
        }
        lateness.next_telling = now + TELL_EVERY;
        if expiries.is_proof_wait_over && lateness.tellings_listened < TELLINGS_AWAITED {
            lateness.tellings_listened += 1;
            self.channels.stale.extend(expiries.near.keys());
        }
        for heard in lateness.heard.values_mut() {
            heard.opinions.retain(|_, (at, _)| now < *at + OPINION_KEEPS);
        }
        let missed = expiries.near.keys().filter(|id| self.channels.missed.contains(**id));
        for id in BTreeSet::from_iter(lateness.own.keys().chain(lateness.heard.keys()).chain(missed).copied())
        {
            self.weigh_opinions(id);
            if let Some(opinion) = self.opinion_to_tell(id) {
                self.tell(&Gossip::Opinion(opinion));
            }
        }
        self.tracker.expiries.lateness.heard.retain(|_, heard| !heard.opinions.is_empty());
    }

    fn weigh_opinions(&mut self, id: ChannelName) {
        let lateness = &mut self.tracker.expiries.lateness;
        if !lateness.heard.contains_key(&id) {
            return;
        }
        let agreed = self.channels.index.get(id).map_or(Vec::new(), |record| lateness.agreed_late(record));
        if let Some(heard) = lateness.heard.get_mut(&id).filter(|heard| heard.agreed_late != agreed) {
            heard.agreed_late = agreed;
            self.channels.stale.insert(id);
        }
    }

    /// Only on the HTLCs that are in question, so that ordinary payments cost no message.
    fn opinion_to_tell(&self, id: ChannelName) -> Option<Opinion> {
        let (record, lateness) = (self.channels.index.get(id)?, &self.tracker.expiries.lateness);
        let (own, horizon) = (lateness.own(id), self.tracker.height().saturating_add(NEAR));
        let own_prints = BTreeSet::from_iter(own.iter().map(print));
        let near = closing_htlcs(record, &[], self.forecast.rush).filter(|(due, _)| *due <= horizon);
        let mut asked_here =
            BTreeSet::from_iter(near.filter(|(_, htlc)| is_received(htlc)).map(|(_, htlc)| print(htlc)));
        // A full replica did not see the HTLCs of a missed update come, so any of them may be late.
        if !self.channels.missed.contains(id) {
            asked_here.retain(|print| own_prints.contains(print));
        }
        let asked_there = lateness
            .opinions(id)
            .filter(|opinion| opinion.asks)
            .flat_map(|opinion| opinion.late.iter().chain(&opinion.counted));
        let asked = BTreeSet::from_iter(asked_there.chain(&asked_here).copied());
        let counted = || BTreeSet::from_iter(closing_htlcs(record, own, None).map(|(_, htlc)| print(htlc)));
        (!asked.is_empty()).then(|| Opinion {
            channel: id,
            asks: !asked_here.is_empty(),
            late: &asked & &own_prints,
            counted: &asked & &counted(),
        })
    }
}
