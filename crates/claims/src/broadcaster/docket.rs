//! The claims that have not confirmed, and what this replica knows of each.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{Amount, FeeRate};
use channel::ChannelId;
use quorum::{Time, doubled};
use signer::onchain::FeeCoin;

use crate::resolver::bidding::Bid;
use crate::resolver::claim::{Claim, Key, Slot};
use crate::tracker::deadlines::LEISURELY;

const FIRST_RETRY: Duration = Duration::from_millis(50);
/// A new block also ends the wait.
const LONGEST_RETRY: Duration = Duration::from_secs(5);
const LONGEST_PENALTY_RETRY: Duration = Duration::from_millis(400);

pub(crate) struct Entry {
    pub claim: Arc<Claim>,
    /// Set by each plan.
    pub bid: Option<Bid>,
    /// Set by each plan: the wallet has coins for this claim once the more urgent ones have theirs.
    pub funded: bool,
    /// An attempt is under way.
    pub busy: bool,
    /// The bid and height at which the mempool was last known to hold all that could be done.
    pub checked: Option<(FeeRate, u32)>,
    /// When that stopped being so, with the height and the bid of that moment.
    pub unchecked_since: Option<(Time, u32, Bid)>,
    /// Set by each plan: another replica sends this claim, and this one only checks that it has.
    pub is_deputy: bool,
    /// What it was last known to pay in the mempool.
    pub paid: Option<Amount>,
    /// The fee coins that it holds, there or in an attempt.
    pub coins: Vec<FeeCoin>,
    pub missed: u32,
    /// Replacements that the node found underpaid, in a row.
    pub refusals: u32,
    pub trouble: Option<Trouble>,
    /// The first and the last time, in a row, that this replica's share was too small for it.
    pub ran_short: Option<(Time, Time)>,
    /// A block has spent one of its outputs, or it rests on this replica's record alone. It raises no alarm.
    pub is_provisional: bool,
    /// A commitment whose funding output the node did not know. A peer may never publish it.
    pub spends_nothing: bool,
    pub retry_at: Time,
    failures: u32,
}

/// Why a claim is not in the mempool at its bid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Trouble {
    /// This replica had too few. Another may have enough.
    NoCoins,
    Refused(String),
}

impl Trouble {
    /// A node that is away or slow has an alarm of its own. One that refuses a call would have none.
    pub fn of<T>(call: &Result<T, bitcoind::Error>) -> Option<Self> {
        call.as_ref().err().filter(|error| error.is_refusal()).map(|error| Self::Refused(error.to_string()))
    }
}

impl Entry {
    fn new(claim: Claim) -> Self {
        Self {
            claim: Arc::new(claim),
            bid: None,
            funded: false,
            busy: false,
            checked: None,
            unchecked_since: None,
            is_deputy: false,
            paid: None,
            coins: Vec::new(),
            missed: 0,
            refusals: 0,
            trouble: None,
            ran_short: None,
            is_provisional: false,
            spends_nothing: false,
            retry_at: Time::ZERO,
            failures: 0,
        }
    }

    /// There is no hurry to spend what does not exist.
    pub fn deadline(&self, height: u32) -> u32 {
        if self.spends_nothing { height + LEISURELY } else { self.claim.deadline }
    }

    pub fn settle(&mut self, rate: FeeRate, height: u32) {
        (self.checked, self.unchecked_since) = (Some((rate, height)), None);
        (self.busy, self.failures, self.refusals, self.ran_short) = (false, 0, 0, None);
    }

    /// No failure is final: only a block ends a claim.
    pub fn retry_later(&mut self, now: Time) {
        let longest = if self.claim.is_penalty { LONGEST_PENALTY_RETRY } else { LONGEST_RETRY };
        self.retry_at = now + doubled(FIRST_RETRY, self.failures, longest);
        self.failures = self.failures.saturating_add(1);
        (self.busy, self.checked) = (false, None);
    }

    /// What the fee wallet has to add for this bid, if it is needed at all.
    pub fn fee_from_coins(&self, bid: Bid) -> Option<Amount> {
        bid.needs_coins(&self.claim).then(|| bid.fee(&self.claim, 1) - self.claim.own_means)
    }

    pub fn set_funded(&mut self, funded: bool) {
        if funded && !self.funded {
            self.checked = None;
        }
        self.funded = funded;
    }

    /// A penalty that is this replica's to send, is not known to be out, and is not failing.
    pub fn is_punishing(&self) -> bool {
        self.claim.is_penalty
            && !self.is_deputy
            && self.failures == 0
            && (self.checked.is_none() || self.unchecked_since.is_some())
    }

    pub fn retry_now(&mut self) {
        (self.retry_at, self.failures, self.refusals) = (Time::ZERO, 0, 0);
    }
}

#[derive(Default)]
pub(crate) struct Docket {
    pub entries: BTreeMap<Key, Entry>,
}

fn keys_of(channel: Option<ChannelId>) -> RangeInclusive<Key> {
    Key { channel, slot: Slot::Commitment }..=Key { channel, slot: Slot::Split }
}

impl Docket {
    /// Makes `claims` the channel's only ones. Returns whether anything changed.
    pub fn set(&mut self, channel: Option<ChannelId>, claims: Vec<Claim>) -> bool {
        let mut old: BTreeMap<_, _> = self.entries.extract_if(keys_of(channel), |_, _| true).collect();
        let mut changed = false;
        for claim in claims {
            let entry = match old.remove(&claim.key) {
                Some(entry) if *entry.claim == claim => entry,
                earlier => {
                    changed = true;
                    let (coins, missed) =
                        earlier.map_or((Vec::new(), 0), |entry| (entry.coins, entry.missed));
                    Entry { coins, missed, ..Entry::new(claim) }
                }
            };
            self.entries.insert(entry.claim.key, entry);
        }
        changed || !old.is_empty()
    }

    pub fn of_channel(&mut self, id: ChannelId) -> impl Iterator<Item = &mut Entry> {
        self.entries.range_mut(keys_of(Some(id))).map(|(_, entry)| entry)
    }

    /// All but the fee wallet's split, which loses nothing by being late.
    pub fn of_channels(&self) -> impl Iterator<Item = &Entry> + Clone {
        self.entries.values().filter(|entry| entry.claim.key.channel.is_some())
    }

    /// `None` if the claim has ended or changed since an attempt took it.
    pub fn current(&mut self, claim: &Arc<Claim>) -> Option<&mut Entry> {
        self.entries.get_mut(&claim.key).filter(|entry| Arc::ptr_eq(&entry.claim, claim))
    }
}
