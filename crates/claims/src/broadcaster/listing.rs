//! Listing the pending claims and the unburied stories for an operator. Nothing is prepared until one asks, and no decision rests on it.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use bitcoin::Amount;
use bitcoin::hashes::Hash;
use channel::ChannelName;
use consensus::{Asker, Question};
use quorum::{
    Channel, ClaimState, ClaimsPage, PackedStory, PendingClaim, StoriesPage, Story, StoryCursor, Time,
    TransactionKind, Unconfirmed,
};
use signer::onchain::Lock;

use crate::Command;
use crate::broadcaster::mempool_watch::Probe;
use crate::broadcaster::pending::{Entry, keys_of};
use crate::engine::Engine;
use crate::resolver::budget::Stake;
use crate::resolver::case::{Case, Fate, Locked};
use crate::resolver::claim::{Claim, Keys, Recipe};
use crate::tracker::identify::Kind;

const PAGE_CLAIMS: usize = 2048;
/// Most closed channels owe nothing, and only wait to be buried.
const PAGE_CHANNELS: usize = 2 * PAGE_CLAIMS;
/// Many times what a page takes, so no number of askers holds a claim up.
const PAUSE: Duration = Duration::from_millis(10);
/// A request beyond these is dropped, and its sender asks again.
const MAX_ASKERS: usize = 16;

#[derive(Default)]
pub(crate) struct Listings {
    asked: VecDeque<(Asker, Question)>,
    not_before: Time,
}

impl Listings {
    pub fn is_idle(&self) -> bool {
        self.asked.is_empty()
    }

    pub fn ask(&mut self, asker: Asker, question: Question) {
        if self.asked.len() < MAX_ASKERS {
            self.asked.push_back((asker, question));
        }
    }
}

impl Engine {
    pub(crate) fn answer_askers(&mut self) {
        if self.now >= self.listings.not_before
            && let Some((asker, question)) = self.listings.asked.pop_front()
        {
            self.listings.not_before = self.now + PAUSE;
            self.command(match question {
                Question::Claims(from) => Command::TellClaims(asker, self.page_of_claims(from)),
                Question::Stories { first, last, from } => {
                    Command::TellStories(asker, self.page_of_stories(first..=last, from))
                }
            });
        }
    }

    fn page_of_stories(&self, heights: RangeInclusive<u32>, from: ChannelName) -> StoriesPage {
        let read_to = self.tracker.believed_height(self.now).filter(|_| self.channels.knows_every_close());
        let next = Some(StoryCursor::Buried(*heights.start(), ChannelName::MIN));
        let (mut page, mut bytes) =
            (StoriesPage { stories: Vec::new(), next, read_to: read_to.unwrap_or(0) }, 0);
        for (seen, (id, case)) in self.channels.cases.range(from..).enumerate() {
            if bytes >= 4 * StoriesPage::BYTES || seen == PAGE_CHANNELS {
                page.next = Some(StoryCursor::Unburied(*id));
                break;
            }
            // A false funding's spend is no close of ours.
            let is_foreign =
                case.closure.as_ref().is_some_and(|closure| matches!(closure.kind, Kind::Foreign));
            if !is_foreign && (case.is_partial || case.story.is_none()) {
                page.read_to = page.read_to.min(case.spend.height.saturating_sub(1));
            }
            let is_wanted =
                |story: &&Story| !is_foreign && story.heights().any(|height| heights.contains(&height));
            if let Some(story) = case.story.as_deref().filter(is_wanted) {
                let origin = self.channels.index.get(*id).map(|record| record.origin()).unwrap_or_default();
                let story = PackedStory::of(origin, Some(story));
                bytes += story.len();
                page.stories.push((*id, story));
            }
        }
        page
    }

    fn page_of_claims(&self, from: ChannelName) -> ClaimsPage {
        let (entries, height) = (&self.pending.entries, self.tracker.height());
        let split = entries.range(keys_of(None)).filter(|_| from == ChannelName::MIN);
        let mut claims = Vec::from_iter(split.map(|(_, entry)| entry.listed(height)));
        let mut entries = entries.range(*keys_of(Some(from)).start()..).peekable();
        let mut cases = self.channels.cases.range(from..).peekable();
        let mut held = self.channels.index.records_from(from).filter_map(|it| self.held_close(it)).peekable();
        let mut channels = 0;
        let next = loop {
            let claiming = entries.peek().and_then(|(key, _)| key.channel);
            let (closed, holding) = (cases.peek().map(|(id, _)| **id), held.peek().and_then(|it| it.channel));
            let next = [claiming, closed, holding].into_iter().flatten().min();
            let Some(id) = next.filter(|_| claims.len() < PAGE_CLAIMS && channels < PAGE_CHANNELS) else {
                break next;
            };
            channels += 1;
            // An entry pays for the peer's close, which waits in the mempool.
            claims.extend(held.next_if(|close| close.channel == next).filter(|_| claiming != next));
            let case = cases.next_if(|(closed, _)| **closed == id).map(|(_, case)| case);
            while let Some((_, entry)) = entries.next_if(|(key, _)| key.channel == next) {
                if !case.is_some_and(|case| is_overtaken(&entry.claim, case)) {
                    claims.push(entry.listed(height));
                }
            }
            claims.extend(case.into_iter().flat_map(|case| yet_to_claim(id, case)));
        };
        let (height, is_whole) = (self.tracker.believed_height(self.now), self.channels.knows_every_close());
        ClaimsPage { claims, next, height, is_whole }
    }

    /// A forced close that we may not publish has no claim, and is owed all the same.
    fn held_close(&self, record: &Channel) -> Option<PendingClaim> {
        let (id, (state, _), intent) = (record.id, record.frozen()?, record.seal.as_ref()?.intent);
        let is_unspent = self.channels.index.may_be_funded(id) && !self.channels.cases.contains_key(&id);
        (is_unspent && !intent.is_cooperative() && self.may_be_revoked(record)).then(|| PendingClaim {
            channel: Some(id),
            kind: Some(TransactionKind::Commitment),
            amount_sat: Some(Stake::of_channel(record, state).value().to_sat()),
            deadline: None,
            state: ClaimState::Unsent,
            sent: None,
        })
    }
}

/// A claim outlives the block that ends it, until its channel has been read again.
fn is_overtaken(claim: &Claim, case: &Case) -> bool {
    claim.is_commitment()
        || claim.outpoints.iter().all(|at| matches!(case.fates.get(at), Some(Fate::Spent(_))))
}

fn yet_to_claim(id: ChannelName, case: &Case) -> impl Iterator<Item = PendingClaim> {
    let channel = Some(id);
    let unread = PendingClaim {
        channel,
        kind: None,
        amount_sat: None,
        deadline: None,
        state: ClaimState::Unread,
        sent: None,
    };
    let locked = case.locked.iter().map(move |&Locked { kind, value, until, deadline }| PendingClaim {
        channel,
        kind: Some(kind),
        amount_sat: Some(value.to_sat()),
        deadline: Some(deadline),
        state: ClaimState::Locked { until },
        sent: None,
    });
    locked.chain((case.is_partial || case.closure.is_none() || case.is_incomplete()).then_some(unread))
}

impl Entry {
    fn listed(&self, height: u32) -> PendingClaim {
        let amount = match &self.claim.recipe {
            Recipe::Split { pieces, .. } => pieces.iter().copied().sum(),
            _ => self.claim.stake.value(),
        };
        let sent = self.in_mempool.filter(|_| self.paid.is_some());
        let state = match sent {
            None if self.rival_fee.is_some() => ClaimState::Contested,
            _ if self.bid.is_some_and(|bid| bid.is_priced_out) => ClaimState::PricedOut,
            Some(Unconfirmed { child: None, .. }) if self.claim.is_commitment() && self.lacks_coins() => {
                ClaimState::AwaitsCoins
            }
            Some(_) => ClaimState::InMempool,
            None if self.lacks_coins() && !self.funded => ClaimState::AwaitsCoins,
            None => ClaimState::Unsent,
        };
        PendingClaim {
            channel: self.claim.key.channel,
            kind: Some(kind(&self.claim)),
            amount_sat: Some(amount.to_sat()),
            deadline: Some(self.deadline(height)),
            state,
            sent,
        }
    }

    /// `probe` shows the claim's last transaction, and `fee` includes any parent's.
    pub(super) fn note_in_mempool(&mut self, found: Option<(Probe, Amount)>) {
        self.in_mempool = found.and_then(|(Probe { outpoint, spender }, fee)| {
            let (last, fee_sat) = (spender?.to_byte_array(), fee.to_sat());
            Some(match self.claim.is_commitment() && outpoint != self.claim.outpoints[0] {
                true => Unconfirmed { txid: outpoint.txid.to_byte_array(), child: Some(last), fee_sat },
                false => Unconfirmed { txid: last, child: None, fee_sat },
            })
        });
    }
}

/// As its story will have it.
fn kind(claim: &Claim) -> TransactionKind {
    let of_htlc =
        |has_preimage| if has_preimage { TransactionKind::HtlcSuccess } else { TransactionKind::HtlcTimeout };
    match &claim.recipe {
        Recipe::Commitment { .. } => TransactionKind::Commitment,
        Recipe::Split { .. } => TransactionKind::Split,
        Recipe::Htlcs { claims, .. } => of_htlc(claims.iter().any(|htlc| htlc.preimage.is_some())),
        Recipe::Sweep { keys: Keys::Payment(_), .. } => TransactionKind::StraySweep,
        Recipe::Sweep { inputs, .. } => {
            let kinds = inputs.iter().map(|input| match input.lock {
                Lock::ToRemote => TransactionKind::Sweep,
                _ if claim.is_penalty => TransactionKind::Penalty,
                Lock::Htlc(_, preimage) => of_htlc(preimage.is_some()),
                _ => TransactionKind::Sweep,
            });
            kinds.min().unwrap_or(TransactionKind::Sweep)
        }
    }
}
