//! The steps that need a majority's view of a channel but send nothing: deciding to freeze it, filling in
//! what a stale record lacks, and pruning it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use channel::ChannelName;
use quorum::{Cause, Channel, Intent, Seal, Spender, Time, doubled};

use crate::Command;
use crate::engine::{Engine, Purpose};
use crate::resolver::case::Vetting;
use crate::tracker::deadlines::{AFTER_REORG, LEISURELY, PROMPT, closing_htlcs, is_forced};
use crate::tracker::funding::holds_nothing_of_ours;
use crate::tracker::identify::Kind;

/// Bounds the rounds that compete with updates when thousands of channels fall due in one block.
const MAX_REVIEWS: usize = 128;
/// How long each replica leaves a freeze or a pruning to the one before it.
const TURN: Duration = Duration::from_millis(150);
const FIRST_RETRY: Duration = Duration::from_millis(200);
const LONGEST_RETRY: Duration = Duration::from_secs(30);
/// A close must start soon after a majority is back.
const LONGEST_RETRY_WITHOUT_MAJORITY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Reviews {
    /// At most one for each channel.
    planned: BTreeMap<ChannelName, Review>,
    queue: BTreeSet<(Time, ChannelName)>,
    /// The closes whose last look let doubted replicas count, and left a doubt. The two kinds take turns: a
    /// penalty must not wait for trust, and no alarm may rest on less.
    to_confirm: BTreeSet<ChannelName>,
    running: usize,
}

impl Reviews {
    pub fn is_idle(&self) -> bool {
        self.planned.is_empty()
    }
}

#[derive(Clone, Copy)]
struct Review {
    /// `None` while its look is out.
    at: Option<Time>,
    tries: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Concern {
    /// An HTLC or an overdue cooperative close seems to call for a forced close.
    Due,
    /// This replica may lack data about a confirmed close. Each has to see to that itself.
    Uninformed,
    /// The funding output is spent, and the channel still takes updates.
    Unsealed,
    /// It was never funded, and it still takes updates or can be forgotten.
    Abandoned,
    Resolved,
}

/// A funding may confirm at any time. What it would bring us keeps the record, and so does an unfinished freeze.
fn is_empty_for_good(record: &Channel) -> bool {
    record.frozen().is_some_and(|(state, _)| holds_nothing_of_ours(state))
}

impl Reviews {
    fn plan(&mut self, id: ChannelName, at: Time, tries: u32) {
        if let Some(earlier) = self.planned.insert(id, Review { at: Some(at), tries }).and_then(|old| old.at)
        {
            self.queue.remove(&(earlier, id));
        }
        self.queue.insert((at, id));
    }

    fn hasten(&mut self, id: ChannelName, now: Time) {
        if self.planned.get(&id).is_none_or(|review| review.at.is_some()) {
            self.plan(id, now, 0);
        }
    }
}

impl Engine {
    /// During the wait for a proof, no replica finishes a freeze that nobody ordered unless its watcher asks.
    fn needs_freeze(&self, record: &Channel) -> bool {
        let is_stuck = |seal: &Arc<Seal>| seal.intent.is_unasked() && seal.choice.is_none();
        record.seal.as_ref().is_none_or(|seal| is_stuck(seal) && !self.tracker.expiries.is_proof_wait_over)
    }

    /// Whether it is a commitment of the peer's that the record has. On current stores that are not frozen no other
    /// close can exist, so that would be a sign of old ones, or one Bitcoin node's invention.
    fn knows_close(&self, id: ChannelName) -> bool {
        let closure = self.channels.cases.get(&id).and_then(|case| case.closure.as_ref());
        closure.is_some_and(|closure| matches!(closure.kind, Kind::Counterparty { .. }))
    }

    fn concern(&self, id: ChannelName) -> Option<Concern> {
        let record = self.channels.index.get(id)?;
        let Some(case) = self.channels.cases.get(&id) else {
            if self.tracker.fundings.is_abandoned(record) && (!is_forced(record) || is_empty_for_good(record))
            {
                return Some(Concern::Abandoned);
            }
            return self.is_close_due(record).then_some(Concern::Due);
        };
        if case.is_incomplete() || case.is_in_doubt(record) {
            Some(Concern::Uninformed)
        } else if self.needs_freeze(record) {
            Some(Concern::Unsealed)
        } else {
            // A tombstone tells clients that the channel is closing, which only a certificate makes final.
            let is_final = record.frozen().is_some() && !self.awaits_proof(record);
            (case.resolved && is_final).then_some(Concern::Resolved)
        }
    }

    pub(crate) fn schedule_review(&mut self, id: ChannelName) {
        let Some(concern) = self.concern(id) else { return };
        let ahead =
            self.peers.senders(self.now).in_turn(id).take_while(|next| *next != self.peers.me).count();
        let at = self.now + if concern == Concern::Uninformed { Duration::ZERO } else { TURN * ahead as u32 };
        let planned = self.tracker.reviews.planned.get(&id);
        if planned.is_none_or(|review| review.tries == 0 && review.at.is_some_and(|planned| at < planned)) {
            self.tracker.reviews.plan(id, at, 0);
        }
    }

    pub(crate) fn review_incomplete_cases(&mut self) {
        self.channels.incomplete.iter().for_each(|id| self.tracker.reviews.hasten(*id, self.now));
    }

    /// For when a peer returns with what it may know.
    pub(crate) fn review_doubtful_cases(&mut self) {
        for (id, case) in &mut self.channels.cases {
            let spender = self.channels.index.get(*id).and_then(|record| case.spender(record));
            if spender == Some(Spender::Counterparty) {
                case.vetting = Vetting::Own;
                self.tracker.reviews.hasten(*id, self.now);
            }
        }
        self.review_incomplete_cases();
    }

    pub(crate) fn start_reviews(&mut self) {
        while self.tracker.reviews.running < MAX_REVIEWS
            && let Some((at, id)) =
                self.tracker.reviews.queue.first().copied().filter(|(at, _)| *at <= self.now)
        {
            self.tracker.reviews.queue.remove(&(at, id));
            let confirms = self.tracker.reviews.to_confirm.remove(&id);
            let Some(concern) = self.concern(id) else {
                self.tracker.reviews.planned.remove(&id);
                continue;
            };
            if concern != Concern::Uninformed && !self.may_act_on(concern) {
                let tries = self.tracker.reviews.planned.get(&id).map_or(0, |review| review.tries);
                let at = self.now + doubled(FIRST_RETRY, tries, LONGEST_RETRY_WITHOUT_MAJORITY);
                self.tracker.reviews.plan(id, at, tries.saturating_add(1));
                continue;
            }
            self.tracker.reviews.planned.entry(id).and_modify(|review| review.at = None);
            self.tracker.reviews.running += 1;
            // None can be undone. An old disk may lack the revocation that makes a buried close a cheat.
            let trusted_only = matches!(concern, Concern::Due | Concern::Abandoned | Concern::Resolved)
                || (confirms && concern == Concern::Uninformed);
            self.look(id, trusted_only, Purpose::Review { trusted_only });
        }
    }

    /// Nothing is frozen or pruned on a chain that the others contradict. A node that is merely unfit still
    /// shows that a height has been reached.
    fn may_act_on(&self, concern: Concern) -> bool {
        match concern {
            Concern::Due | Concern::Uninformed | Concern::Unsealed => self.tracker.is_agreed(),
            Concern::Abandoned | Concern::Resolved => self.tracker.believed_height(self.now).is_some(),
        }
    }

    fn lacks_only_trust(&self, id: ChannelName) -> bool {
        let held = self.channels.cases.get(&id).zip(self.channels.index.get(id));
        // A close that is understood needs no history, which a full replica may lack.
        held.is_some_and(|(case, record)| {
            Vetting::AnyMajority == if case.is_incomplete() { case.evidence(record) } else { case.vetting }
        })
    }

    /// Each reading holds the sweeps up. A rescue's history never grows, though a cheat's rows may become readable.
    fn is_read_for_good(&self, id: ChannelName) -> bool {
        let held = self.channels.cases.get(&id).zip(self.channels.index.get(id)).filter(|_| self.is_rescue);
        held.is_some_and(|(case, record)| {
            case.read_against == Vetting::TrustedMajority && case.spender(record) != Some(Spender::Revoked)
        })
    }

    /// The view has been merged into the record.
    pub(crate) fn reviewed(&mut self, id: ChannelName, view: Option<&Channel>, trusted: bool) {
        self.tracker.reviews.running -= 1;
        let tries = self.tracker.reviews.planned.remove(&id).map_or(0, |review| review.tries);
        let Some(concern) = self.concern(id) else { return };
        let longest = if view.is_some() { LONGEST_RETRY } else { LONGEST_RETRY_WITHOUT_MAJORITY };
        let longest = if concern == Concern::Due { LONGEST_RETRY_WITHOUT_MAJORITY } else { longest };
        if concern == Concern::Uninformed && view.is_some() && !trusted && self.lacks_only_trust(id) {
            self.tracker.reviews.to_confirm.insert(id);
            self.tracker.reviews.plan(id, self.now, tries);
        } else {
            self.tracker.reviews.plan(
                id,
                self.now + doubled(FIRST_RETRY, tries, longest),
                tries.saturating_add(1),
            );
        }

        let Some(view) = view else { return self.leave_alarm_to_trusted_peers(id) };
        if self.channels.incomplete.contains(&id) && !self.is_read_for_good(id) {
            self.identify_again(id);
            self.read_missed_history(id);
        }
        if !self.may_act_on(concern) {
            return;
        }
        let height = self.tracker.height();
        match concern {
            // The view alone decides: our own record may hold a tail that is junk.
            Concern::Due if trusted && self.is_close_due(view) => {
                let cause = if view.seal.is_some() { Cause::Overdue } else { Cause::HtlcDeadline };
                let htlcs = closing_htlcs(view, self.tracker.late_htlcs(id), self.forecast.rush);
                let due =
                    htlcs.filter(|(due, _)| *due <= height && view.seal.is_none()).map(|(_, htlc)| *htlc);
                self.command(Command::FreezeDue(
                    id,
                    Intent::unasked(height + PROMPT).because(cause),
                    due.collect(),
                ))
            }
            Concern::Uninformed | Concern::Unsealed if self.needs_freeze(view) => {
                let freeze = if self.knows_close(id) { Command::FreezeClosed } else { Command::Freeze };
                self.command(freeze(id, Intent::unasked(height + AFTER_REORG).because(Cause::FundingSpent)))
            }
            Concern::Abandoned if trusted && self.tracker.fundings.is_abandoned(view) => {
                let forced =
                    Command::Freeze(id, Intent::unasked(height + LEISURELY).because(Cause::Unfunded));
                self.command(if is_empty_for_good(view) { Command::Prune(id) } else { forced });
            }
            Concern::Resolved if trusted => {
                // After a long outage, the channel's turn among the refunds may not have come yet.
                self.report_refunds_of(id, height);
                self.report_close(id, height);
                self.command(Command::Prune(id));
            }
            _ => {}
        }
    }
}
