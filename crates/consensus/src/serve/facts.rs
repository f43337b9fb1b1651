//! Taking preimages and revocations. They need no epoch, and a sealed channel takes them too.
//!
//! So does a doubted replica. Its record may be old, but whatever passes a check against it is true. It does
//! not count among the three that save a fact: peers that exclude it would not know of that majority.

use std::{collections::BTreeMap, mem};

use channel::{ChannelName, Invalid, Secret};
use quorum::{Answer, Cadence, Change, Channel, Fact, FactSet, MAX_FACTS, Refusal, Standing};

use crate::{
    core::Core,
    job::{ReplyTo, Work},
    repair::fetcher::Want,
    serve::{
        acceptor, hashes,
        offered::{HTLCS_SEARCHED_PER_SIGNATURE, Offered},
        reserve,
    },
    trust::suspicions,
};

/// More would hold up every update, and goes to a worker.
const MAX_HTLCS_SEARCHED_IN_PLACE: usize = HTLCS_SEARCHED_PER_SIGNATURE;
/// The preimages that a record takes on the word of tails alone, which may be junk. One tail has fewer HTLCs.
const MAX_UNFOUNDED: usize = 2 * MAX_FACTS;
/// Checking this many takes one worker about half a millisecond.
const FACTS_PER_JOB: usize = 32;

/// Facts on their way in. Each request has its own answer, but those that come together share a job and a flush.
#[derive(Default)]
pub(crate) struct Incoming {
    unchecked: Vec<Offered>,
    /// Since the last effects were taken.
    htlcs_searched: usize,
    /// They may wait for a flush that something else needs.
    pub checked: Vec<Offered>,
    /// A payment waits for a preimage among them.
    is_urgent: bool,
    pub updates: Cadence,
}

pub(crate) fn vouch(core: &mut Core, reply: ReplyTo, secrets: Vec<Secret>) {
    if is_within_limit(core, reply, secrets.len()) {
        core.work_now(reply, Work::Vouch(secrets));
    }
}

fn is_within_limit(core: &mut Core, reply: ReplyTo, count: usize) -> bool {
    if count > MAX_FACTS {
        let why = format!("{count} facts in one request, and the limit is {MAX_FACTS}");
        core.answer_now(reply, Answer::Refused(Refusal::BadRequest(why)));
    }
    count <= MAX_FACTS
}

impl Incoming {
    pub fn take(&mut self, core: &mut Core, reply: ReplyTo, set: FactSet) {
        let FactSet { channel, receipt, least_saved, .. } = set;
        if !is_within_limit(core, reply, set.facts.len()) {
            return;
        }
        if set.facts.iter().any(Fact::is_replicas_own) {
            let why = "only a replica makes such a fact".into();
            return core.answer_now(reply, Answer::Refused(Refusal::BadRequest(why)));
        }
        receipt.iter().for_each(|receipt| acceptor::settle(core, channel, receipt));
        if least_saved > 0 && Standing::of(&core.record(channel)).saved_count < least_saved {
            // A full disk must hear that much from a peer. On the node's word it would keep preimages for ever.
            let copied = Standing::of(&reserve::with_unstored(core, core.record(channel))).saved_count;
            let listed = core.missed.listed.get(&channel).copied().unwrap_or(0);
            if !core.disk.is_full || copied.max(listed) < least_saved {
                core.lacking.push((None, Want::reaching(channel, least_saved)));
                return core.answer_now(reply, Answer::Behind);
            }
            keep(core, channel, vec![Fact::KeepUntil(least_saved.saturating_add(1))]);
        }
        self.is_urgent |= set.has_preimage();
        set.facts
            .iter()
            .filter_map(Fact::preimage)
            .for_each(|shown| core.hashes.note_settling(channel, shown));
        let mut offered = screen(core, reply, set);
        self.htlcs_searched += offered.htlcs_to_search();
        if self.htlcs_searched <= MAX_HTLCS_SEARCHED_IN_PLACE && !offered.needs_curve() {
            offered.check();
            return self.checked.push(offered);
        }
        self.unchecked.push(offered);
        if self.unchecked.iter().flat_map(|offered| &offered.facts).map(Vec::len).sum::<usize>()
            >= FACTS_PER_JOB
        {
            self.begin_check(core);
        }
    }

    /// Amid many updates, a flush for facts alone would hold up the next. They then wait for it, or the tick.
    pub fn send_on(&mut self, core: &mut Core) {
        self.begin_check(core);
        self.htlcs_searched = 0;
        if mem::take(&mut self.is_urgent)
            || !self.updates.is_brisk(core.now)
                && self.checked.iter().any(|offered| offered.reply.is_awaited())
            || core.effects.writes.iter().any(|write| write.change.needs_flush())
        {
            self.write(core);
        }
    }

    pub fn write(&mut self, core: &mut Core) {
        // Keeping facts copies those already kept, so a channel's sets are kept together.
        let mut good: BTreeMap<_, Vec<_>> = BTreeMap::new();
        // A rejoin may have begun since a request came, and then its check is void.
        let vector = core.vector();
        for offered in self.checked.iter().filter(|offered| offered.reply.vector == vector) {
            good.entry(offered.channel)
                .or_default()
                .extend(offered.facts.iter().flatten().chain(&offered.rescued));
        }
        good.retain(|channel, facts| keep_within_bounds(core, *channel, mem::take(facts)));
        hashes::share_preimages(core);
        for offered in self.checked.drain(..) {
            let (channel, has_preimage) = (offered.channel, offered.standing.is_some());
            let is_unfinished =
                has_preimage && (!good.contains_key(&channel) || core.hashes.is_sharing(channel.node));
            if offered.reply.vector != vector || is_unfinished {
                core.answer_now(ReplyTo { vector, ..offered.reply }, Answer::Behind);
            } else {
                if has_preimage && offered.trusted {
                    let receivers = hashes::other_receivers(core, channel, &offered.shown);
                    core.answer(offered.reply, Answer::SharedWith(receivers));
                }
                conclude(core, offered);
            }
        }
    }

    fn begin_check(&mut self, core: &mut Core) {
        if let Some(first) = self.unchecked.first() {
            core.work_now(first.reply, Work::CheckFacts(mem::take(&mut self.unchecked)));
        }
    }
}

/// Returns whether it has kept them all. What it leaves out is taken once a saved state has its HTLC.
pub(crate) fn keep_within_bounds(core: &mut Core, channel: ChannelName, mut facts: Vec<Fact>) -> bool {
    let mut fit = core.record(channel).facts.len() + facts.len() <= MAX_UNFOUNDED;
    if !fit {
        let (stored, known) = (core.record(channel), reserve::with_unstored(core, core.record(channel)));
        let founded = Channel { tail: None, ..Channel::clone(&known) }.live_hashes();
        facts.sort_unstable();
        facts.dedup();
        facts.retain(|fact| is_new(&stored, fact));
        let offered = facts.len();
        if stored.facts.len() + offered > founded.len() + MAX_UNFOUNDED {
            facts.retain(|fact| fact.preimage().is_none_or(|preimage| founded.contains(&preimage.hash())));
        }
        fit = facts.len() == offered;
        core.lacking.extend((!fit).then(|| (None, Want::reaching(channel, known.saved_count() + 1))));
    }
    keep(core, channel, facts);
    fit
}

pub(crate) fn keep(core: &mut Core, channel: ChannelName, mut facts: Vec<Fact>) {
    let record = core.record(channel);
    facts.retain(|fact| is_new(&record, fact));
    if !facts.is_empty() {
        core.commit(Change::Facts { channel, facts });
    }
}

/// Notes how things stand now, since the facts may be checked and kept later.
fn screen(core: &Core, reply: ReplyTo, set: FactSet) -> Offered {
    let record = core.record(set.channel);
    let trusted = core.trusted.channel(set.channel);
    let standing = set.has_preimage().then(|| Standing::of(&record));
    let shown = set.facts.iter().filter_map(Fact::preimage).collect();
    let FactSet { channel, mut facts, voucher, .. } = set;
    facts.retain(|fact| is_new(&record, fact));
    let record = reserve::with_unstored(core, record);
    let is_known = record.states().next().is_some() || record.pruned;
    let facts = if is_known { Ok(facts) } else { Err(Invalid::UnknownChannel) };
    let mut offered = Offered {
        reply,
        channel,
        trusted,
        against: Some(record),
        voucher: None,
        facts,
        rescued: Vec::new(),
        standing,
        shown,
    };
    voucher.into_iter().for_each(|voucher| offered.try_voucher(&core.signer, voucher));
    offered
}

/// Answers, once the good facts are written.
fn conclude(core: &mut Core, Offered { reply, channel, trusted, facts, standing, voucher, .. }: Offered) {
    if facts.is_err() {
        // This replica may just be behind, which is why a writer needs three refusals.
        let known = reserve::with_unstored(core, core.record(channel));
        core.lacking.push((None, Want::reaching(channel, known.saved_count() + 1)));
    }
    match &facts {
        Ok(_) if trusted => core.answer(reply, Answer::FactsSaved(standing, voucher)),
        // The stores that were lost may hold what it is for, so the node must keep it and send it again.
        Err(Invalid::UnknownPaymentHash | Invalid::UnknownCommitment | Invalid::UnknownChannel)
            if trusted && suspicions::holds_updates(core, channel) =>
        {
            match suspicions::is_behind_on(core, channel) {
                true => core.answer(reply, Answer::Refused(Refusal::ClusterBehind)),
                // Until its look has ended, this replica may be the only one that is behind.
                false => core.answer_now(reply, Answer::Behind),
            }
        }
        // A preimage of a refused set may have been kept, here or on another channel.
        Err(invalid) if trusted && standing.is_some() => {
            core.answer(reply, Answer::Refused(invalid.clone().into()))
        }
        Err(invalid) if trusted => core.answer_now(reply, Answer::Refused(invalid.clone().into())),
        _ => {
            core.trusted.want_soon(channel);
            core.answer_now(reply, Answer::Doubted);
        }
    }
}

/// What the tail holds does not count as known, since a tail may yet be replaced.
fn is_new(record: &Channel, fact: &Fact) -> bool {
    let is_covered = match (fact, &record.saved) {
        (Fact::Revocation(revocation), Some(saved)) => {
            saved.revocations.get(revocation.number) == Some(revocation.secret)
        }
        (Fact::HeldClose(intent), _) => record.close_ever_held().is_some_and(|held| held.covers(*intent)),
        (Fact::Label { .. }, _) => record.label().is_some_and(|kept| Fact::from(kept) >= *fact),
        (Fact::Doubt(_), _) => record.facts.binary_search(&Fact::Doubt(quorum::Doubt::Lifted)).is_ok(),
        _ => false,
    };
    !record.pruned && !is_covered && record.facts.binary_search(fact).is_err()
}
