//! Which new steps the writer sends, and which it refuses.
//!
//! If each replica judged by its own limits, some could store an update that the rest refuse, and a freeze
//! could then choose it. So the writer settles the limits and judges, before it sends anything.

use std::cmp::Reverse;

use channel::{ChannelLimits, ChannelName, Direction, Htlc, Invalid, Side, Step, Update};
use policy::{EndedOffers, Ledger, Limits, Node, OverLimit, Undefended};
use quorum::{
    Advice, Answer, Fact, Inquiry, Insight, MAJORITY, REPLICAS, Refusal, Request, Time, ValueQuota, prefix,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    Order, Statement,
    call::Call,
    forwards::{Forwards, Verdict},
    link::Link,
};
use policy::Rations;

/// What one run of a replica has said.
struct Heard {
    run: u64,
    /// 0 if it believes no Bitcoin node.
    height: u32,
    limits: Limits,
    unfunded_channels: u64,
    value_bytes: u64,
    value_quota: ValueQuota,
    unpaid_htlcs_an_hour: Option<u64>,
    misfunded: FxHashSet<ChannelName>,
}

/// What the writer knows of a channel that it has read or opened under its epoch.
struct Account {
    ledger: Ledger,
    /// The ledger once the step in flight is saved, and what its forwards cost.
    in_flight: Option<(Ledger, u64)>,
}

/// How far one step has come.
#[derive(Default)]
pub(super) struct Case {
    statement: Statement,
    since: Option<Time>,
    /// Those of its new HTLCs that pay an incoming one onward, once the replicas have been asked.
    forwards: Option<Vec<Htlc>>,
    /// It is judged only once, or a later attempt could refuse what an earlier one has stored.
    is_admitted: bool,
    /// It is saved, and is sent again for its answer once the writer has listened for a height.
    pub awaits_height: bool,
}

impl Case {
    pub fn new(statement: Statement) -> Self {
        Self { statement, ..Self::default() }
    }

    /// The step's new offers: those that the commitments show, and those that the node states.
    fn offers(&self, ledger: &Ledger, step: &Step) -> Vec<Htlc> {
        let (mut offers, stated) = (ledger.offered_by(step), &self.statement.new_offers);
        if let Some(theirs) = step.commitment(Side::Counterparty).filter(|_| !stated.is_empty()) {
            let listed = channel::added(&channel::added(&theirs.htlcs, stated), stated);
            let unseen = channel::added(&offers, &listed);
            offers.extend(unseen.into_iter().filter(|htlc| htlc.direction == Direction::Offered));
        }
        offers
    }
}

pub(super) enum Next {
    Send,
    Refuse(Refusal),
    /// A majority must answer this first.
    Ask(Request),
    Wait,
}

pub(super) enum Clearance {
    Given,
    Withheld,
    /// A height may be about to come.
    Wait,
}

/// The limits allow what three replicas allow, so no minority can loosen them. Until three have been heard, the
/// defaults hold.
#[derive(Default)]
pub(super) struct Admission {
    heard: [Option<Heard>; REPLICAS],
    accounts: FxHashMap<ChannelName, Box<Account>>,
    pub forwards: Forwards,
    rations: Rations,
}

impl Admission {
    pub fn align(&self, channel: ChannelName, step: &mut Step) {
        if let Some(ledger) = self.ledger(channel) {
            ledger.align(step);
        }
    }

    fn ledger(&self, channel: ChannelName) -> Option<&Ledger> {
        self.accounts.get(&channel).map(|account| &account.ledger)
    }

    /// Judges a step that is not saved yet. It is asked again after each [`Next::Ask`] and [`Next::Wait`].
    pub fn review(&mut self, now: Time, update: &Update, case: &mut Case) -> Next {
        if case.is_admitted {
            return Next::Send;
        }
        let judged = if update.seq == 0 {
            self.judge_opening(&update.step, &case.statement)
        } else {
            self.judge(now, update, case)
        };
        let next = judged.unwrap_or_else(Next::Refuse);
        case.is_admitted = matches!(next, Next::Send);
        next
    }

    /// Here and below, a step that is not valid goes out, and the replicas say what is wrong with it.
    fn judge_opening(&self, step: &Step, statement: &Statement) -> Result<Next, Refusal> {
        let ledger = Ledger::opened_by(step).filter(|ledger| ledger.can_judge(step));
        if let Some((ledger, params)) = ledger.zip(step.open.as_ref()) {
            let (limits, unfunded) = (self.limits(), self.third_lowest(|one| one.unfunded_channels));
            limits.admit_opening(params, unfunded.unwrap_or(0), self.forwards.node)?;
            statement
                .counterparty_dust_limit_sat
                .map_or(Ok(()), |sat| policy::admit_dust_limit(params, sat))?;
            ledger.admit(step, &limits, self.forwards.node)?;
        }
        Ok(Next::Send)
    }

    fn judge(&mut self, now: Time, update: &Update, case: &mut Case) -> Result<Next, Refusal> {
        let (channel, step, limits) = (update.channel, &update.step, self.limits());
        let is_misfunded = self.third_highest(|one| one.misfunded.contains(&channel)) == Some(true);
        let account = self.accounts.get_mut(&channel);
        let Some(account) = account.filter(|account| step.open.is_none() && account.ledger.can_judge(step))
        else {
            return Ok(Next::Send);
        };
        let ledger = &account.ledger;
        if case.statement.order == Order::Unknown && ledger.is_replaced_by(step) {
            return Err(Invalid::OutOfOrder.into());
        }
        if is_misfunded {
            return Err(OverLimit::Misfunded.into());
        }
        let onward = step.counterparty.as_ref().map(|theirs| &theirs.commitment);
        let mut offered = Vec::new();
        if self.forwards.node == Node::TakesBack {
            offered = case.offers(ledger, step);
        } else if !ledger.has_slots() && onward.is_some_and(|it| self.forwards.risks_an_htlc_of(now, it)) {
            // `may_forward` cannot see this coming. The refusal closes the channel, while that is still worth its fee.
            let offered = case.offers(ledger, step);
            match &case.forwards {
                None if !offered.is_empty() => return Ok(Next::Ask(which_are_forwards(&offered))),
                Some(forwards) if !forwards.is_empty() => {
                    return Err(OverLimit::Slots { most: ChannelLimits::USUAL.htlcs_each_way }.into());
                }
                _ => {}
            }
        }
        if !offered.is_empty() && ledger.is_full(&limits) {
            return Err(Refusal::Forward(Undefended::ChannelFull));
        }
        let next = ledger.admit(step, &limits, self.forwards.node)?;

        let (htlcs, since) = (case.forwards.as_ref().unwrap_or(&offered), *case.since.get_or_insert(now));
        let cost_sat = match self.forwards.judge_step(now, since, htlcs, onward) {
            Verdict::Defended(cost_sat) => cost_sat,
            Verdict::Wait | Verdict::Refused(Undefended::FeeWallet { .. })
                if case.forwards.is_none()
                    && let Some(cost_sat) = self.forwards.cost_of_suspects(now, since, &offered, onward) =>
            {
                cost_sat
            }
            // Only the replicas can tell for sure that an offer is not the node's own.
            _ if case.forwards.is_none() => return Ok(Next::Ask(which_are_forwards(&offered))),
            Verdict::Wait => return Ok(Next::Wait),
            Verdict::Refused(cause) => return Err(self.forwards.refuse(now, cause)),
        };
        if self.rations.are_in_force() && !self.rations.take(now, channel, ledger.received_by(step)) {
            return Err(Refusal::DisksFull);
        }
        account.in_flight = Some((next, self.forwards.begin(now, &offered, cost_sat)));
        Ok(Next::Send)
    }

    /// A majority has answered a [`Next::Ask`]. `waiting` is the step that it was for, unless its caller gave up.
    pub fn answered(&self, channel: ChannelName, call: &Call, waiting: Option<(&Step, &mut Case)>) {
        let (Some(ledger), Request::Inquire(Inquiry::Incoming(asked)), Some((step, case))) =
            (self.ledger(channel), &call.request, waiting)
        else {
            return;
        };
        let offered = case.offers(ledger, step);
        let is_incoming = |place: usize| {
            call.poll.answers().any(|(_, answer)| {
                matches!(answer, Answer::Insight(Insight::Incoming(found)) if found.get(place) == Some(&true))
            })
        };
        if offered.iter().map(|htlc| prefix(&htlc.payment_hash)).eq(asked.iter().copied()) {
            let forwards = offered.into_iter().enumerate().filter(|(place, _)| is_incoming(*place));
            case.forwards = Some(forwards.map(|(_, htlc)| htlc).collect());
        }
    }

    /// Takes up a channel from a majority's tips. `seq` is that of the newest saved update among them.
    pub fn read(&mut self, channel: ChannelName, call: &Call, seq: Option<u64>) {
        let (mut newest, mut excess_sat, mut ended) = (None, 0, EndedOffers::default());
        for (_, answer) in call.poll.answers() {
            if let Answer::Tip { saved, ledger, earlier_excess_sat, ended_offers, .. } = answer {
                excess_sat = excess_sat.max(*earlier_excess_sat);
                if saved.as_ref().map(|saved| saved.seq) == seq {
                    newest = ledger.as_deref();
                    ended.0.extend(&ended_offers.0);
                }
            }
        }
        self.forwards.padding.note(channel, newest.and_then(Ledger::holder_commitment));
        match newest.map(|ledger| ledger.clone().with_earlier_excess(excess_sat).with_ended(ended)) {
            Some(ledger) => self.accounts.insert(channel, Box::new(Account { ledger, in_flight: None })),
            None => self.accounts.remove(&channel),
        };
    }

    /// A step is saved for the first time under this epoch.
    pub fn saved(&mut self, now: Time, channel: ChannelName, step: &Step) {
        if let Some(ledger) = Ledger::opened_by(step) {
            self.accounts.insert(channel, Box::new(Account { ledger, in_flight: None }));
        }
        let Some(account) = self.accounts.get_mut(&channel) else { return };
        let (next, cost_sat) = account.in_flight.take().unzip();
        account.ledger = next.unwrap_or_else(|| account.ledger.after(step));
        if step.holder.is_some() {
            self.forwards.padding.note(channel, account.ledger.holder_commitment());
        }
        self.forwards.end(now, cost_sat.unwrap_or(0));
    }

    /// The step in flight has ended in another way.
    pub fn not_saved(&mut self, now: Time, channel: ChannelName) {
        let in_flight = self.accounts.get_mut(&channel).and_then(|account| account.in_flight.take());
        self.forwards.end(now, in_flight.map_or(0, |(_, cost_sat)| cost_sat));
    }

    /// The writer need not wait for a replica to tell of its own order. A cooperative one is refused if there is an HTLC.
    pub fn close_ordered(&mut self, now: Time, channel: ChannelName, is_forced: bool) {
        if is_forced {
            self.foresee_closed(channel);
        }
        self.forwards.outlooks.foreseen.ordered(now, channel);
    }

    /// Judges a saved step's signatures, however long ago it was admitted. They would let the peer claim an HTLC that it
    /// has yet to answer, when the one that we were to be paid by may have been taken back.
    pub fn clear(&self, link: &Link, channel: ChannelName, step: &Step) -> Clearance {
        let saved = || self.ledger(channel).and_then(Ledger::holder_commitment);
        let Some(ours) = step.commitment(Side::Holder).or_else(saved) else { return Clearance::Given };
        let stale = stale_offers(link, step);
        if stale.is_empty() || channel::added(&ours.htlcs, &stale).is_empty() {
            Clearance::Given
        } else if link.heights.is_listening(link.now) {
            Clearance::Wait
        } else {
            Clearance::Withheld
        }
    }

    pub fn found_sealed(&mut self, now: Time, channel: ChannelName) {
        self.foresee_closed(channel);
        self.forwards.outlooks.foreseen.may_be_closed(now, channel);
    }

    fn foresee_closed(&mut self, channel: ChannelName) {
        let ledger = self.accounts.get(&channel).map(|account| &account.ledger);
        let hashes = ledger.into_iter().flat_map(Ledger::received).map(|htlc| prefix(&htlc.payment_hash));
        self.forwards.outlooks.foreseen.add(channel, hashes);
    }

    pub fn forget(&mut self, now: Time, channel: ChannelName) {
        self.not_saved(now, channel);
        self.forwards.padding.note(channel, None);
        self.rations.forget(channel);
        self.accounts.remove(&channel);
    }

    pub fn change_epoch(&mut self, now: Time) {
        self.forwards.took_over_at = now;
        let in_flight =
            std::mem::take(&mut self.accounts).into_values().filter_map(|account| account.in_flight);
        self.forwards.end(now, in_flight.map(|(_, cost_sat)| cost_sat).sum());
    }

    pub fn hear(&mut self, now: Time, from: u8, run: u64, height: u32, advice: Advice) {
        let Advice {
            limits,
            unfunded_channels,
            value_bytes,
            value_quota,
            unpaid_htlcs_an_hour,
            misfunded: page,
        } = advice;
        let heard = &mut self.heard[usize::from(from)];
        let earlier = heard.take().filter(|last| last.run == run);
        let mut misfunded = earlier.map(|last| last.misfunded).unwrap_or_default();
        misfunded.extend(page);
        *heard = Some(Heard {
            run,
            height,
            limits,
            unfunded_channels,
            value_bytes,
            value_quota,
            unpaid_htlcs_an_hour,
            misfunded,
        });
        let rate = self.third_highest(|one| one.unpaid_htlcs_an_hour.unwrap_or(u64::MAX));
        self.rations.set_rate(rate.filter(|rate| *rate < u64::MAX));
        self.rations.set_height(now, self.third_highest(|one| one.height).unwrap_or(0));
    }

    /// The node saves the preimage of each HTLC that it settles, on the channel that it came in on.
    pub fn note_facts(&mut self, channel: ChannelName, facts: &[Fact]) {
        if self.rations.are_in_force()
            && let Some(ledger) = self.ledger(channel)
        {
            // A trimmed HTLC earns nothing, or a peer could buy credit for a millisatoshi.
            let hashes: FxHashSet<_> =
                facts.iter().filter_map(Fact::preimage).map(|one| one.hash()).collect();
            let successes = ledger.count_received(|htlc| hashes.contains(&htlc.payment_hash));
            self.rations.credit(channel, successes);
        }
    }

    pub fn limits(&self) -> Limits {
        self.agreed().unwrap_or_default()
    }

    /// Whether the node's values are under that limit on fewer than three replicas.
    pub fn values_reach(&self, limit: fn(ValueQuota) -> u64) -> bool {
        self.third_lowest(|one| one.value_bytes >= limit(one.value_quota)).unwrap_or(false)
    }

    /// A node that has been told of a free may use its room before the next ping reports it.
    pub fn note_freed(&mut self, bytes: u64) {
        for one in self.heard.iter_mut().flatten() {
            one.value_bytes = one.value_bytes.saturating_sub(bytes);
        }
    }

    pub fn value_quota(&self) -> Option<u64> {
        self.third_highest(|one| one.value_quota.0)
    }

    fn agreed(&self) -> Option<Limits> {
        Some(Limits {
            min_counterparty_delay: self.third_lowest(|one| one.limits.min_counterparty_delay)?,
            max_holder_delay: self.third_highest(|one| one.limits.max_holder_delay)?,
            max_feerate_sat_vb: self.third_highest(|one| one.limits.max_feerate_sat_vb)?,
            max_dust_sat: self.third_highest(|one| one.limits.max_dust_sat)?,
            max_fee_percent: self.third_highest(|one| one.limits.max_fee_percent)?,
            max_past_htlcs: self.third_highest(|one| one.limits.max_past_htlcs)?,
            max_unfunded_channels: self.third_highest(|one| one.limits.max_unfunded_channels)?,
        })
    }

    fn third_lowest<T: Copy + Ord>(&self, value: impl Fn(&Heard) -> T) -> Option<T> {
        let mut values = self.heard.each_ref().map(|heard| heard.as_ref().map(&value));
        values.sort_unstable();
        values.into_iter().flatten().nth(MAJORITY - 1)
    }

    fn third_highest<T: Copy + Ord>(&self, value: impl Fn(&Heard) -> T) -> Option<T> {
        Some(self.third_lowest(|one| Reverse(value(one)))?.0)
    }
}

pub(super) fn stale_offers(link: &Link, step: &Step) -> Vec<Htlc> {
    let expired_by = link.stale_expiry();
    let theirs = step.commitment(Side::Counterparty).into_iter().flat_map(|one| one.htlcs.iter());
    let is_stale = |htlc: &&Htlc| htlc.direction == Direction::Offered && htlc.cltv_expiry <= expired_by;
    theirs.filter(is_stale).copied().collect()
}

fn which_are_forwards(offered: &[Htlc]) -> Request {
    let hashes = offered.iter().map(|htlc| prefix(&htlc.payment_hash)).collect();
    Request::Inquire(Inquiry::Incoming(hashes))
}
