//! Whether the cluster could defend more forwards, or payments to the node, on chain.
//!
//! The replicas measure the fee wallet's need about twice a second, and a flood is quicker than that. So the
//! writer adds what it has admitted since. That may count a forward twice, so it only ever makes one wait.

mod grants;
mod incoming;
mod padding;

use std::{collections::VecDeque, time::Duration};

use channel::{Commitment, Direction, Htlc};
use policy::{Node, Prices, Undefended};
use quorum::{Cover, Refusal, Time, prefix};

use self::{grants::Grants, incoming::Incoming, padding::Padding};
use super::{
    Error, Reply, Ticket,
    link::{self, Link},
    outlooks::{OLDEST_MEASURE, Outlooks, View},
};

/// Time for two measures, however many channels there are. The channel's later steps wait too.
const LONGEST_WAIT: Duration = Duration::from_secs(4);
/// After a refusal, the next forwards do not wait for another measure.
const REFUSE_AT_ONCE_FOR: Duration = Duration::from_secs(1);
/// Time for a node that asked beforehand to save the forward, and for a replica to count it.
const PROMISE_LASTS: Duration = Duration::from_secs(2);

/// A smaller HTLC may be trimmed, so that no step ever lists it.
const SURELY_LISTED_SAT: u64 = 1_000;

/// As many as steps may wait.
const MAX_QUESTIONS: usize = 16_384;

pub(super) enum Verdict {
    /// With their cost to the fee wallet.
    Defended(u64),
    Wait,
    Refused(Undefended),
}

/// What a caller has asked beforehand.
struct Question {
    ticket: Ticket,
    /// Forwards are offered, and a payment's parts are received.
    direction: Direction,
    htlcs: Vec<Htlc>,
    since: Time,
}

/// Costs, each until the time from which a measure counts it.
#[derive(Default)]
struct Bookings {
    /// In order, each with the sum of all before it.
    entries: VecDeque<(Time, u64)>,
    total_sat: u64,
}

#[derive(Default)]
pub(super) struct Forwards {
    pub outlooks: Outlooks,
    pub padding: Padding,
    pub incoming: Incoming,
    in_flight_sat: u64,
    saved: Bookings,
    promised: Bookings,
    grants: Grants,
    pub node: Node,
    /// The cluster's last, unless an outage has come since. The node judges expiries by its own, which may be stuck.
    pub height: Option<u32>,
    refusing_until: Time,
    /// When this writer's epoch began. What an earlier one admitted shows only in a later measure.
    pub took_over_at: Time,
    questions: VecDeque<Question>,
}

impl Bookings {
    fn add(&mut self, at: Time, cost_sat: u64) {
        while self.entries.pop_front_if(|(old, _)| *old + OLDEST_MEASURE + PROMISE_LASTS < at).is_some() {}
        self.entries.push_back((at, self.total_sat));
        self.total_sat = self.total_sat.wrapping_add(cost_sat);
    }

    fn since(&self, then: Time) -> u64 {
        let first = self.entries.get(self.entries.partition_point(|(at, _)| *at < then));
        first.map_or(0, |(_, before)| self.total_sat.wrapping_sub(*before))
    }
}

impl Forwards {
    /// Judges the HTLCs of a step, but for those that were granted beforehand.
    pub fn judge_step(
        &mut self,
        now: Time,
        since: Time,
        htlcs: &[Htlc],
        onward: Option<&Commitment>,
    ) -> Verdict {
        self.grants.end_lapsed(now);
        let new = self.grants.lacking(htlcs);
        if new.is_empty() {
            Verdict::Defended(0)
        } else {
            self.judge(now, since, Direction::Offered, &new, onward)
        }
    }

    /// The cost of a step's offers, if those that may be forwards are defended. The node's own payments go on.
    pub fn cost_of_suspects(
        &mut self,
        now: Time,
        since: Time,
        offers: &[Htlc],
        onward: Option<&Commitment>,
    ) -> Option<u64> {
        let suspects = self.incoming.suspects(now, offers);
        match self.judge_step(now, since, &suspects, onward) {
            Verdict::Defended(cost_sat) => Some(cost_sat),
            Verdict::Wait | Verdict::Refused(_) => None,
        }
    }

    /// Judges HTLCs that were first put to it at `since`. Only a step has the `onward` commitment that lists them.
    ///
    /// None stand for any one, and book nothing. That question is asked again and again while forwards go on,
    /// so it does not wait for a newer measure to bear the last one out.
    fn judge(
        &self,
        now: Time,
        since: Time,
        direction: Direction,
        htlcs: &[Htlc],
        onward: Option<&Commitment>,
    ) -> Verdict {
        let is_forward = direction == Direction::Offered;
        // A payment's hash may be on a closed channel from an attempt that failed, and no refund depends on that.
        if is_forward && htlcs.iter().any(|htlc| self.outlooks.is_closed(prefix(&htlc.payment_hash))) {
            return Verdict::Refused(Undefended::IncomingClosed);
        }
        let least_blocks = if is_forward { 1 } else { policy::LEAST_BLOCKS_TO_SETTLE };
        if htlcs.iter().any(|htlc| Some(htlc.cltv_expiry) < self.height.map(|height| height + least_blocks)) {
            return Verdict::Refused(Undefended::Expired);
        }
        let may_wait = now < since + LONGEST_WAIT;
        let (cover, as_of) = match self.outlooks.view(now) {
            View::Known { cover, as_of } if as_of >= self.took_over_at || htlcs.is_empty() => (cover, as_of),
            View::Known { .. } if may_wait => return Verdict::Wait,
            // After a start or a burst of blocks, the replicas are soon current again.
            View::Unknown { since } if may_wait && now < since + LONGEST_WAIT => return Verdict::Wait,
            View::Known { .. } | View::Unknown { .. } => return Verdict::Refused(Undefended::ChainUnknown),
        };
        let output_sat = cover.padding_prices.output_sat();
        if htlcs.iter().any(|htlc| self.padding.prices_out(htlc, output_sat)) {
            return Verdict::Refused(Undefended::IncomingPadded);
        }
        if onward.is_some_and(|onward| padding::offers_too_many_small(onward, output_sat)) {
            return Verdict::Refused(Undefended::OnwardPadded);
        }
        let (booked_sat, any_one_sat) = if is_forward {
            let channels =
                [self.padding.count_sources(htlcs), if onward.is_some() { 1 } else { htlcs.len() }];
            (cover.cost_of_offers(htlcs, channels), cover.unpadded().cost_of_forwards([u64::MAX].into_iter()))
        } else {
            (
                cover.cost_of_payment(htlcs.iter().map(Htlc::amount_sat)),
                cover.unpadded().cost_of_payment([u64::MAX].into_iter()),
            )
        };
        if htlcs.iter().any(|htlc| htlc.amount_sat() < cover.least_htlc_sat) {
            return Verdict::Refused(Undefended::FeeWallet { needed_sat: booked_sat, held_sat: 0 });
        }
        let cost_sat = if htlcs.is_empty() { any_one_sat } else { booked_sat };
        let uncounted_sat = self.in_flight_sat
            + self.grants.booked_sat
            + self.saved.since(as_of)
            + self.promised.since(as_of);
        let needed_sat = self.wanted_sat(&cover, htlcs, uncounted_sat + cost_sat);
        if needed_sat <= cover.held_sat {
            return Verdict::Defended(booked_sat);
        }
        // An older measure may count HTLCs that are resolved by now.
        let is_sure = self.wanted_sat(&cover, htlcs, cost_sat) > cover.held_sat
            && (as_of >= since || htlcs.is_empty())
            || now < self.refusing_until;
        if is_sure || !may_wait {
            Verdict::Refused(Undefended::FeeWallet { needed_sat, held_sat: cover.held_sat })
        } else {
            Verdict::Wait
        }
    }

    /// Whether our small offers make this commitment too dear to confirm for a larger HTLC of it.
    pub fn risks_an_htlc_of(&self, now: Time, onward: &Commitment) -> bool {
        padding::crowds_a_larger_htlc(onward) && {
            let prices = match self.outlooks.view(now) {
                View::Known { cover, .. } => cover.padding_prices,
                View::Unknown { .. } => Prices::at_sat_vb(Cover::LEAST_SAT_VB.into()),
            };
            padding::offers_too_many_small(onward, prices.output_sat())
        }
    }

    /// What the wallet must hold to take on so much more. A channel has to leave a quarter as much free as
    /// its forwards take, so that no one payer stops the others'.
    fn wanted_sat(&self, cover: &Cover, forwards: &[Htlc], more_sat: u64) -> u64 {
        let of_all_sat = cover.htlcs_sat + more_sat;
        let leaving_room = |share_sat: u64| cover.wanted_sat(more_sat + share_sat.min(of_all_sat) / 4);
        if leaving_room(of_all_sat) <= cover.held_sat {
            return leaving_room(0);
        }
        let shares = self.padding.sources_of(forwards).map(|ours| {
            cover.unpadded().cost_of_offers(
                ours.htlcs.iter().filter(|htlc| htlc.direction == Direction::Received),
                [1, 1],
            )
        });
        leaving_room(shares.max().unwrap_or(0))
    }

    pub fn refuse(&mut self, now: Time, cause: Undefended) -> Refusal {
        if matches!(cause, Undefended::FeeWallet { .. }) {
            self.refusing_until = now + REFUSE_AT_ONCE_FOR;
        }
        Refusal::Forward(cause)
    }

    /// A step that offers these HTLCs goes out, and takes over their grants. Returns its cost with theirs.
    pub fn begin(&mut self, now: Time, offered: &[Htlc], cost_sat: u64) -> u64 {
        let cost_sat = cost_sat + offered.iter().filter_map(|htlc| self.grants.take(htlc, now)).sum::<u64>();
        self.in_flight_sat += cost_sat;
        cost_sat
    }

    /// Nothing that settles a payment is judged, nor any step of a node that always asks first. Those need no grants.
    fn grant(&mut self, now: Time, Question { direction, htlcs, .. }: &Question, mut cost_sat: u64) {
        let each_sat = cost_sat / htlcs.len().max(1) as u64;
        for htlc in htlcs.iter().filter(|_| self.node == Node::TakesBack && *direction == Direction::Offered)
        {
            let booked_sat = if htlc.amount_sat() < SURELY_LISTED_SAT { 0 } else { each_sat };
            self.grants.add(now, *htlc, booked_sat);
            cost_sat -= booked_sat;
        }
        self.promised.add(now + PROMISE_LASTS, cost_sat);
    }

    /// The step is saved, or may be.
    pub fn end(&mut self, now: Time, cost_sat: u64) {
        if cost_sat > 0 {
            self.in_flight_sat -= cost_sat;
            self.saved.add(now, cost_sat);
        }
    }

    pub fn ask_beforehand(
        &mut self,
        link: &mut Link,
        ticket: Ticket,
        direction: Direction,
        htlcs: Vec<Htlc>,
    ) -> Result<(), Error> {
        link::admit(link.has_majority(), self.questions.len(), MAX_QUESTIONS)?;
        let question = Question { ticket, direction, htlcs, since: link.now };
        if !self.try_answer(link, &question) {
            self.questions.push_back(question);
        }
        Ok(())
    }

    pub fn has_questions(&self) -> bool {
        !self.questions.is_empty()
    }

    pub fn tick(&mut self, link: &mut Link) {
        self.height.take_if(|_| !link.has_majority());
        let mut questions = std::mem::take(&mut self.questions);
        questions.retain(|question| !self.try_answer(link, question));
        self.questions = questions;
    }

    pub fn fence(&mut self, link: &mut Link) {
        self.questions.drain(..).for_each(|question| link.finish(question.ticket, Err(Error::Fenced)));
    }

    fn try_answer(&mut self, link: &mut Link, question: &Question) -> bool {
        self.grants.end_lapsed(link.now);
        let result = match self.judge(link.now, question.since, question.direction, &question.htlcs, None) {
            Verdict::Wait if link.has_majority() => return false,
            Verdict::Wait => Err(Refusal::NoMajority.into()),
            Verdict::Defended(cost_sat) => {
                self.grant(link.now, question, cost_sat);
                let View::Known { cover, as_of } = self.outlooks.view(link.now) else {
                    unreachable!("nothing is defended without a cover")
                };
                Ok(Reply::Covered(Cover {
                    age_ms: link.now.saturating_sub(as_of).as_millis() as u64,
                    ..cover
                }))
            }
            Verdict::Refused(cause) => Err(self.refuse(link.now, cause).into()),
        };
        link.finish(question.ticket, result);
        true
    }
}
