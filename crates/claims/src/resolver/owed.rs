//! Working out a channel's claims again, when its record or the chain has changed.

use channel::{ChannelName, Preimage};
use quorum::{Channel, Event};

use crate::Command;
use crate::engine::Engine;
use crate::plan::price::ordinary_rate;
use crate::plan::promise::Promise;
use crate::resolver::budget::Stake;
use crate::resolver::case::{Circumstances, Fate, Vetting};
use crate::resolver::claim::Claim;
use crate::tracker::channels::{Channels, is_suspect};
use crate::tracker::deadlines::{PROMPT, htlcs_due};
use crate::tracker::identify::Opened;
use crate::tracker::index::{Arrival, params};

impl Engine {
    /// Returns the preimage if it pays an HTLC that was not known to be paid.
    pub(crate) fn take_opening(&mut self, id: ChannelName, opened: Opened) -> Option<Preimage> {
        match opened {
            Opened::ByPeer(preimage) => self.reveal(id, preimage).then_some(preimage),
            Opened::ByUs(preimage) => {
                self.spread(id, preimage);
                None
            }
        }
    }

    /// The peer has spent an HTLC that we offered with this, so that is paid. Returns whether it is new.
    pub(crate) fn reveal(&mut self, id: ChannelName, preimage: Preimage) -> bool {
        self.spread(id, preimage);
        let is_new =
            self.channels.cases.get_mut(&id).is_some_and(|case| case.claimed.insert(preimage.hash()));
        if is_new {
            self.channels.unsaved_claims.push((id, preimage.hash()));
            self.command(Command::Publish(Event::Preimage { channel: id, preimage }));
        }
        is_new
    }

    /// Has a preimage that a closed channel has shown saved wherever it is of use.
    fn spread(&mut self, id: ChannelName, preimage: Preimage) {
        let channels = &mut self.channels;
        if channels.cases.get_mut(&id).is_some_and(|case| case.revealed.insert(preimage.hash())) {
            channels.preimages.insert(id, preimage);
            channels.unsaved_preimages.push((id, preimage));
        }
    }

    pub(crate) fn refresh(&mut self, id: ChannelName) {
        self.refresh_end(id);
        if let Some(other) = self.other_end(id).map(|other| other.id) {
            self.refresh_end(other);
        }
    }

    fn refresh_end(&mut self, id: ChannelName) {
        let Some(record) = self.channels.index.get(id).cloned() else { return };
        let claims = if let Some(case) = self.channels.cases.get(&id) {
            if let Some(number) =
                crate::tracker::identify::lacked_commitment(&record, &case.spend.transaction)
            {
                self.command(Command::WeighCommitment(id, number));
            }
            if !record.is_closing() {
                self.command(Command::FlagSpent(id));
            }
            self.assess_case(&record)
        } else {
            self.watch_deadlines(&record);
            let claim = self.commitment_claim(&record).or_else(|| self.funding_sweep(&record));
            Some(claim.or_else(|| self.child_for_waiting_close(id)).into_iter().collect())
        };
        self.count_obligations(id);
        for promise in claims.iter().flatten().filter_map(|claim| claim.promise) {
            self.tracker.empty_blocks.want_for(promise);
        }
        let has_penalty = claims.iter().flatten().any(|claim| claim.is_penalty);
        let mut changed = claims.is_some_and(|claims| self.pending.set(Some(id), claims));
        self.pending.recall_first_bids(&record);
        if let Some(case) = self.channels.cases.get(&id) {
            let is_guess =
                case.vetting == Vetting::Own && (case.is_incomplete() || case.is_in_doubt(&record));
            let is_spent = |outpoint: &_| matches!(case.fates.get(outpoint), Some(Fate::Spent(_)));
            changed |=
                self.pending.mark_provisional(id, |claim| is_guess || claim.outpoints.iter().any(is_spent));
        }
        if changed && has_penalty {
            self.attempts.replan_at_once();
        } else if changed {
            self.attempts.replan();
        }
    }

    pub(crate) fn may_be_revoked(&self, record: &Channel) -> bool {
        self.is_cluster_behind || record.is_left_to_peer() || self.awaits_proof(record)
    }

    fn commitment_claim(&self, record: &Channel) -> Option<Claim> {
        let (state, certificate) = record.frozen().filter(|_| !self.may_be_revoked(record))?;
        let intent = record.seal.as_ref()?.intent;
        let intent = self.tracker.shown_height(self.now).map_or(intent, |height| intent.dated(height));
        if intent.is_cooperative() || !self.channels.index.may_be_funded(record.id) {
            return None;
        }
        let for_htlcs = htlcs_due(record, state).map_or(u32::MAX, |due| due.saturating_add(PROMPT));
        let stake = Stake { is_ordered: !intent.is_unasked(), ..Stake::of_channel(record, state) };
        let mut claim = Claim::commitment(state, Some(certificate), stake, intent.height().min(for_htlcs))?;
        // A child would pay for the peer's funding transaction too.
        claim.is_unfunded = self.lacks_funding_output(record.id) && claim.stake.contested.is_empty();
        claim.has_anchor &= !claim.is_unfunded;
        claim.promise = claim.stake.is_ordered.then(|| Promise::of_close(intent, for_htlcs));
        let arrival = self.channels.index.arrival(record.id);
        claim.is_rushed = claim.stake.is_ordered
            && matches!(arrival, Arrival::AtHeight(height) if intent.height() <= height + 2);
        Some(claim)
    }

    /// `None` until every output is looked up: a claim on some of them would only get in the way.
    fn assess_case(&mut self, record: &Channel) -> Option<Vec<Claim>> {
        let can_claim =
            |end: &Channel| self.channels.cases.get(&end.id).is_none_or(|case| !case.is_incomplete());
        let (id, other_end) = (record.id, self.other_end(record.id).filter(|end| can_claim(end)).cloned());
        let Channels { index, cases, incomplete, watched, unread, preimages, .. } = &mut self.channels;
        let (case, params) = (cases.get_mut(&id)?, params(record)?);
        let may_be_cheat = is_suspect(record, &case.spend);
        if case.outdated && !case.identifying {
            case.identifying = true;
            unread.add(record, &case.spend, self.peers.me);
        }
        let (height, sweep_script) = (self.tracker.height(), &*self.sweep_script);
        let (market, fees_paid) =
            (self.gauge.planned_for(), self.outlays.fees_paid(record, case, params, &self.wallet));
        let mut assessment = case.assess(&Circumstances {
            record,
            params,
            height,
            sweep_script,
            preimages,
            other_end: other_end.as_deref(),
            market,
            fees_paid,
            reserved: self.forecast.ledger.rationed(id),
        });
        let ordinary =
            market.map_or(bitcoin::FeeRate::ZERO, |market| ordinary_rate(&market, market.planning_rate()));
        Claim::budget_for_haste(&mut assessment.claims, case, params, ordinary);
        index.set_wake(id, assessment.wake);
        (case.resolved, case.waiting) = (assessment.resolved, assessment.waiting);
        (case.is_partial, case.undecided_until) = (assessment.is_partial, assessment.undecided_until);
        case.locked = std::mem::take(&mut assessment.locked);
        case.is_unread &= case.closure.is_none() || assessment.is_partial;
        if case.is_incomplete() {
            incomplete.insert(id)
        } else {
            incomplete.remove(&id)
        };

        let anchor = case.our_anchor(params);
        let is_needless =
            |outpoint: &_, _: &mut _| !assessment.watched.contains(outpoint) && Some(*outpoint) != anchor;
        for (outpoint, _) in case.fates.extract_if(.., is_needless) {
            watched.remove(outpoint, id);
        }
        for outpoint in assessment.watched {
            case.fates.entry(outpoint).or_insert_with(|| {
                watched.insert(outpoint, id);
                if may_be_cheat {
                    self.tracker.ask_first(outpoint, id);
                } else {
                    self.tracker.ask(outpoint, Some(id));
                }
                Fate::Unknown
            });
        }
        // If only the story needs it, it comes after every look-up that a claim waits for.
        if let Some(anchor) = anchor.filter(|_| !case.is_unread) {
            case.fates.entry(anchor).or_insert_with(|| {
                watched.insert(anchor, id);
                self.tracker.ask_last(anchor, id);
                Fate::Unknown
            });
        }

        let mut events = Vec::new();
        let spender = case.spender(record).filter(|_| !case.is_in_doubt(record));
        if let Some(by) = spender.filter(|_| spender != case.announced) {
            case.announced = spender;
            let txid = bitcoin::hashes::Hash::to_byte_array(case.spend.txid);
            events.push(Event::FundingSpent { channel: id, txid, by });
        }
        self.effects.commands.extend(events.into_iter().map(Command::Publish));
        assessment.opened.into_iter().for_each(|opened| _ = self.take_opening(id, opened));
        self.read_story(record, params);
        self.tell_of_case(id);
        self.schedule_review(id);
        (!assessment.is_partial).then_some(assessment.claims)
    }
}
