//! Which new steps the writer sends, and which it refuses.
//!
//! If each replica judged by its own limits, some could store an update that the rest refuse, and a freeze
//! could then choose it. So the writer settles the limits and judges, before it sends anything.

use std::{cmp::Reverse, sync::Arc};

use channel::{
    ChannelId, Digest, FeeMark, Flag, Htlc, Invalid, Ledger, Limits, OverLimit, Step, Terms, Undefended,
    Update,
};
use rustc_hash::{FxHashMap, FxHashSet};
use signer::Receipt;

use super::{
    call::Call,
    forwards::{Forwards, Verdict},
};
use crate::{
    Advice, Answer, Fact, FactSet, Inquiry, Insight, MAJORITY, REPLICAS, Refusal, Request, Time,
    outlook::prefix,
};

/// What one run of a replica has said.
struct Heard {
    run: u64,
    limits: Limits,
    unfunded_channels: u64,
    value_bytes: u64,
    flags: FxHashMap<ChannelId, Flag>,
}

/// What the writer knows of a channel that it has read or opened under its epoch.
#[derive(Default)]
struct Account {
    /// `None` if only a replica of 0.2.0 had the newest update.
    ledger: Option<Ledger>,
    /// The ledger once the step in flight is saved, and what its forwards cost.
    in_flight: Option<(Ledger, u64)>,
}

/// How far one step has come.
#[derive(Default)]
pub(super) struct Case {
    /// It may have been held up on its way, and must not undo a step that has overtaken it.
    may_be_late: bool,
    since: Option<Time>,
    /// Those of its new HTLCs that pay an incoming one onward, once the replicas have been asked.
    forwards: Option<Vec<Htlc>>,
    /// What the replicas found wrong with it as the update after this digest. Asked only if it needs a fee mark.
    trial: Option<(Digest, Option<Invalid>)>,
    /// Its fee mark has gone out, so it may no longer be declined for its forwards, which cost this much.
    marked: Option<u64>,
    /// Fixed when it first goes out, or a later attempt could refuse what an earlier one has stored.
    admitted: Option<Option<Terms>>,
}

impl Case {
    pub fn new(may_be_late: bool) -> Self {
        Self { may_be_late, ..Self::default() }
    }

    pub fn may_have_left_a_mark(&self) -> bool {
        self.marked.is_some()
    }
}

pub(super) enum Next {
    Send(Option<Terms>),
    Refuse(Refusal),
    /// A majority must answer this first.
    Ask(Request),
    Wait,
    ReadAgain,
}

/// The limits allow what three replicas allow, so no minority can loosen them. Until three have been heard, the
/// defaults hold.
#[derive(Default)]
pub(super) struct Admission {
    heard: [Option<Heard>; REPLICAS],
    accounts: FxHashMap<ChannelId, Box<Account>>,
    pub forwards: Forwards,
    /// The node asks before it forwards, and cannot take an HTLC back by the time that it sends the step.
    pub node_asks_first: bool,
}

impl Admission {
    pub fn align(&self, channel: ChannelId, step: &mut Step) {
        if let Some(ledger) = self.accounts.get(&channel).and_then(|account| account.ledger.as_ref()) {
            ledger.align(step);
        }
    }

    /// Judges a step that is not saved yet. It is asked again after each [`Next::Ask`] and [`Next::Wait`].
    /// `receipt` is for the update before.
    pub fn review(&mut self, now: Time, update: &Update, receipt: Option<Receipt>, case: &mut Case) -> Next {
        if let Some(terms) = case.admitted {
            return Next::Send(terms);
        }
        let next = self.judge(now, update, receipt, case).unwrap_or_else(Next::Refuse);
        if let Next::Send(terms) = next {
            case.admitted = Some(terms);
        }
        next
    }

    fn judge(
        &mut self,
        now: Time,
        update: &Update,
        receipt: Option<Receipt>,
        case: &mut Case,
    ) -> Result<Next, Refusal> {
        let (channel, step) = (update.channel, &update.step);
        let terms = self.terms(channel);
        let for_old_replicas = self.forwards.outlooks.has_old_replica().then_some(terms);
        // A node may decline to open a channel, so there the whole fee is limited, whoever pays it.
        let Some(account) = self.accounts.get_mut(&channel).filter(|_| step.open.is_none()) else {
            return Ok(Next::Send(Some(terms)));
        };
        let ledger = match &account.ledger {
            Some(ledger) if case.may_be_late && ledger.is_replaced_by(step) => {
                return Err(Invalid::OutOfOrder.into());
            }
            None if for_old_replicas.is_none() => return Ok(Next::ReadAgain),
            Some(ledger)
                if ledger.can_judge(step) && (for_old_replicas.is_none() || ledger.mark().is_some()) =>
            {
                ledger
            }
            _ => return Ok(Next::Send(Some(terms))),
        };
        if terms.flag == Some(Flag::Misfunded) {
            return Err(OverLimit::Misfunded.into());
        }
        let offered = if self.node_asks_first { Vec::new() } else { ledger.offered_by(step) };
        if !offered.is_empty() && ledger.is_full(&terms.limits) {
            return Err(Refusal::Forward(Undefended::ChannelFull));
        }
        let next = ledger.admit(update, &terms.limits, !self.node_asks_first)?;

        // A mark's excess stays for good, so only a step that nothing else can refuse may leave one.
        let mark = next.mark().filter(|mark| Some(*mark) != ledger.mark());
        match &case.trial {
            _ if mark.is_none() => {}
            Some((after, flaw)) if *after == update.previous => flaw.clone().map_or(Ok(()), Err)?,
            _ => return Ok(Next::Ask(Request::Inquire(Inquiry::Trial(Arc::new(update.clone()), receipt)))),
        }

        let (htlcs, since) = (case.forwards.as_ref().unwrap_or(&offered), *case.since.get_or_insert(now));
        let verdict = match case.marked {
            None if !htlcs.is_empty() => {
                let onward = step.counterparty.as_ref().map(|theirs| &theirs.commitment);
                self.forwards.judge(now, since, htlcs, onward)
            }
            cost_sat => Verdict::Defended(cost_sat.unwrap_or(0)),
        };
        let cost_sat = match verdict {
            Verdict::Defended(cost_sat) => cost_sat,
            // The node's own payments go on. Telling them apart takes a round, so it is done only now.
            _ if case.forwards.is_none() => {
                let hashes = offered.iter().map(|htlc| prefix(&htlc.payment_hash)).collect();
                return Ok(Next::Ask(Request::Inquire(Inquiry::Incoming(hashes))));
            }
            Verdict::Wait => return Ok(Next::Wait),
            Verdict::Refused(cause) => return Err(self.forwards.refuse(now, cause)),
        };

        if let Some(mark) = mark {
            if case.marked.replace(cost_sat).is_none() {
                self.forwards.begin(cost_sat);
                self.forwards.end(now, cost_sat);
            }
            return Ok(Next::Ask(save_mark(channel, mark)));
        }
        self.forwards.begin(cost_sat);
        account.in_flight = Some((next, cost_sat));
        Ok(Next::Send(for_old_replicas))
    }

    /// A majority has answered a [`Next::Ask`]. `waiting` is the step that it was for, unless its caller gave up.
    pub fn answered(&mut self, channel: ChannelId, call: &Call, waiting: Option<(&Step, &mut Case)>) {
        let Some(ledger) = self.accounts.get_mut(&channel).and_then(|account| account.ledger.as_mut()) else {
            return;
        };
        match (&call.request, waiting) {
            (Request::Facts(FactSet { facts, .. }), _) => {
                facts.iter().filter_map(Fact::fee_mark).for_each(|mark| ledger.note_saved(mark));
            }
            (Request::Inquire(Inquiry::Trial(update, _)), Some((step, case))) if *step == update.step => {
                let flaw = call.poll.answers().find_map(|(_, answer)| match answer {
                    Answer::Insight(Insight::Flaw(flaw)) => flaw.clone(),
                    _ => None,
                });
                case.trial = Some((update.previous, flaw));
            }
            (Request::Inquire(Inquiry::Incoming(asked)), Some((step, case))) => {
                let offered = ledger.offered_by(step);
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
            _ => {}
        }
    }

    /// Takes up a channel from a majority's tips. `seq` is that of the newest saved update among them.
    pub fn read(&mut self, channel: ChannelId, call: &Call, seq: Option<u64>) {
        let (mut ledger, mut marks, mut paid) = (None, Vec::new(), FxHashSet::default());
        for (replica, answer) in call.poll.answers() {
            match answer {
                Answer::Tip { saved, background: Some(background), claimable, .. } => {
                    paid.extend(claimable);
                    marks.extend(background.mark);
                    if ledger.is_none() && saved.as_ref().map(|saved| saved.seq) == seq {
                        ledger.clone_from(&background.ledger);
                    }
                }
                _ => self.forwards.outlooks.note_old(replica),
            }
        }
        if let (Some(ledger), Some(mark)) = (&mut ledger, marks.into_iter().reduce(FeeMark::joined)) {
            ledger.recall(mark, &self.terms(channel).limits);
        }
        ledger.iter_mut().for_each(|ledger| ledger.recall_preimages(&paid));
        self.forwards.padding.note(channel, ledger.as_ref().and_then(Ledger::holder_commitment));
        match seq {
            Some(_) => self.accounts.insert(channel, Box::new(Account { ledger, in_flight: None })),
            None => self.accounts.remove(&channel),
        };
    }

    /// A step is saved for the first time under this epoch.
    pub fn saved(&mut self, now: Time, channel: ChannelId, step: &Step) {
        let account = self.accounts.entry(channel).or_default();
        let (next, cost_sat) = account.in_flight.take().unzip();
        let before = account.ledger.take().or_else(|| Ledger::opened_by(step));
        account.ledger = next.or_else(|| Some(before?.after(step)));
        if step.holder.is_some() {
            self.forwards.padding.note(channel, account.ledger.as_ref().and_then(Ledger::holder_commitment));
        }
        self.forwards.end(now, cost_sat.unwrap_or(0));
    }

    /// What to tell the replicas once `update` is saved, if less of the fee is the holder's than they hold.
    pub fn lower_mark(&mut self, update: &Update) -> Option<Request> {
        let channel = update.channel;
        self.accounts.get(&channel)?.ledger.as_ref()?.mark()?;
        let limits = self.terms(channel).limits;
        let mark = self.accounts.get_mut(&channel)?.ledger.as_mut()?.lower_mark(update.seq + 1, &limits)?;
        Some(save_mark(channel, mark))
    }

    /// The step in flight has ended in another way.
    pub fn not_saved(&mut self, now: Time, channel: ChannelId) {
        let in_flight = self.accounts.get_mut(&channel).and_then(|account| account.in_flight.take());
        self.forwards.end(now, in_flight.map_or(0, |(_, cost_sat)| cost_sat));
    }

    /// The node is about to settle what these preimages unlock.
    pub fn note_facts(&mut self, channel: ChannelId, facts: &[Fact]) {
        let hashes: FxHashSet<_> =
            facts.iter().filter_map(Fact::preimage).map(|preimage| preimage.hash()).collect();
        if let Some(Account { ledger, in_flight }) =
            self.accounts.get_mut(&channel).map(Box::as_mut).filter(|_| !hashes.is_empty())
        {
            let in_flight = in_flight.as_mut().map(|(ledger, _)| ledger);
            ledger.iter_mut().chain(in_flight).for_each(|ledger| ledger.note_preimages(&hashes));
        }
    }

    /// The writer need not wait for a replica to tell of its own order.
    pub fn close_ordered(&mut self, now: Time, channel: ChannelId) {
        self.foresee_closed(channel);
        self.forwards.outlooks.foreseen.ordered(now, channel);
    }

    pub fn found_sealed(&mut self, now: Time, channel: ChannelId) {
        self.foresee_closed(channel);
        self.forwards.outlooks.foreseen.may_be_closed(now, channel);
    }

    fn foresee_closed(&mut self, channel: ChannelId) {
        let ledger = self.accounts.get(&channel).and_then(|account| account.ledger.as_ref());
        let hashes = ledger.into_iter().flat_map(Ledger::received).map(|htlc| prefix(&htlc.payment_hash));
        self.forwards.outlooks.foreseen.add(channel, hashes);
    }

    pub fn forget(&mut self, now: Time, channel: ChannelId) {
        self.not_saved(now, channel);
        self.forwards.padding.note(channel, None);
        self.accounts.remove(&channel);
    }

    pub fn change_epoch(&mut self, now: Time) {
        self.forwards.took_over_at = now;
        let in_flight =
            std::mem::take(&mut self.accounts).into_values().filter_map(|account| account.in_flight);
        self.forwards.end(now, in_flight.map(|(_, cost_sat)| cost_sat).sum());
    }

    pub fn hear(
        &mut self,
        from: u8,
        run: u64,
        Advice { limits, unfunded_channels, value_bytes, flagged }: Advice,
    ) {
        let heard = &mut self.heard[usize::from(from)];
        let mut flags =
            heard.take().filter(|last| last.run == run).map(|last| last.flags).unwrap_or_default();
        for (channel, flag) in flagged {
            flags.entry(channel).and_modify(|known| *known = flag.max(*known)).or_insert(flag);
        }
        *heard = Some(Heard { run, limits, unfunded_channels, value_bytes, flags });
    }

    pub fn terms(&self, channel: ChannelId) -> Terms {
        self.agreed(channel).unwrap_or_default()
    }

    pub fn value_bytes(&self) -> u64 {
        self.third_lowest(|one| one.value_bytes).unwrap_or(0)
    }

    fn agreed(&self, channel: ChannelId) -> Option<Terms> {
        let limits = Limits {
            min_counterparty_delay: self.third_lowest(|one| one.limits.min_counterparty_delay)?,
            max_holder_delay: self.third_highest(|one| one.limits.max_holder_delay)?,
            max_feerate_sat_vb: self.third_highest(|one| one.limits.max_feerate_sat_vb)?,
            max_dust_sat: self.third_highest(|one| one.limits.max_dust_sat)?,
            max_fee_percent: self.third_highest(|one| one.limits.max_fee_percent)?,
            max_past_htlcs: self.third_highest(|one| one.limits.max_past_htlcs)?,
            max_unfunded_channels: self.third_highest(|one| one.limits.max_unfunded_channels)?,
        };
        Some(Terms {
            limits,
            unfunded_channels: self.third_lowest(|one| one.unfunded_channels)?,
            flag: self.third_lowest(|one| one.flags.get(&channel).copied())?,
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

fn save_mark(channel: ChannelId, mark: FeeMark) -> Request {
    Request::Facts(FactSet {
        channel,
        receipt: None,
        facts: vec![Fact::Fee(mark)],
        least_saved: 0,
        voucher: None,
    })
}
