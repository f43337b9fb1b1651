//! Taking preimages and revocations. They need no epoch, and a sealed channel takes them too.
//!
//! So does a doubted replica. Its record may be old, but whatever passes a check against it is true.

use std::{collections::BTreeMap, mem};

use channel::{ChannelId, Invalid, Secret};

use super::{acceptor, core::Core, fetcher::Want};
use crate::{
    Answer, Change, Channel, Fact, FactSet, MAX_FACTS, Refusal, Standing,
    cadence::Cadence,
    job::{ReplyTo, Work},
    offered::Offered,
};

/// About 30 µs of searching for preimages' HTLCs. More would hold up every update, and goes to a worker.
const MAX_HTLCS_SEARCHED_IN_PLACE: usize = 16_384;

/// Facts that have passed their checks, and may wait for a flush that something else needs.
#[derive(Default)]
pub(super) struct Checked {
    waiting: Vec<(ReplyTo, Vec<Offered>)>,
    pub updates: Cadence,
}

pub(super) fn vouch(core: &mut Core, reply: ReplyTo, secrets: Vec<Secret>) {
    if is_within_limit(core, reply, secrets.len()) {
        core.work_now(reply, Work::Vouch(secrets));
    }
}

/// The answer is yes only if every set is good. Good sets are kept either way.
pub(super) fn take(core: &mut Core, checked: &mut Checked, reply: ReplyTo, sets: Vec<FactSet>) {
    if !is_within_limit(core, reply, sets.iter().map(|set| set.facts.len().max(1)).sum()) {
        return;
    }
    let mut is_behind = false;
    for FactSet { channel, receipt, least_saved, .. } in &sets {
        receipt.iter().for_each(|receipt| acceptor::settle(core, *channel, receipt));
        if *least_saved > 0 && Standing::of(&core.record(*channel)).saved_count < *least_saved {
            core.lacking.push((None, Want::reaching(*channel, *least_saved)));
            is_behind = true;
        }
    }
    if is_behind {
        return core.answer_now(reply, Answer::Behind);
    }
    let mut offered: Vec<_> = sets.into_iter().map(|set| screen(core, set)).collect();
    let htlcs: usize = offered.iter().map(Offered::htlcs_to_search).sum();
    if htlcs > MAX_HTLCS_SEARCHED_IN_PLACE || offered.iter().any(Offered::needs_curve) {
        return core.work_now(reply, Work::CheckFacts(offered));
    }
    let may_wait = offered.iter().any(Offered::has_revocation);
    offered.iter_mut().for_each(Offered::check);
    if may_wait { checked.push(reply, offered) } else { conclude(core, reply, offered) }
}

fn is_within_limit(core: &mut Core, reply: ReplyTo, count: usize) -> bool {
    if count > MAX_FACTS {
        let why = format!("{count} facts in one request, and the limit is {MAX_FACTS}");
        core.answer_now(reply, Answer::Refused(Refusal::BadRequest(why)));
    }
    count <= MAX_FACTS
}

impl Checked {
    pub fn push(&mut self, reply: ReplyTo, offered: Vec<Offered>) {
        self.waiting.push((reply, offered));
    }

    /// Amid many updates, a flush for facts alone would hold up the next. They then wait for it, or the tick.
    pub fn write_unless_in_the_way(&mut self, core: &mut Core) {
        if !self.updates.is_brisk(core.now)
            || core.effects.writes.iter().any(|write| write.change.needs_flush())
        {
            self.write(core);
        }
    }

    pub fn write(&mut self, core: &mut Core) {
        for (reply, offered) in mem::take(&mut self.waiting) {
            conclude(core, reply, offered);
        }
    }
}

pub(super) fn keep(core: &mut Core, channel: ChannelId, mut facts: Vec<Fact>) {
    let record = core.record(channel);
    facts.retain(|fact| is_new(&record, fact));
    if !facts.is_empty() {
        core.commit(Change::Facts { channel, facts });
    }
}

/// Notes how things stand now, since the facts may be checked and kept later.
fn screen(core: &Core, set: FactSet) -> Offered {
    let record = core.record(set.channel);
    let trusted = core.trusted.channel(set.channel);
    let standing = set.has_preimage().then(|| Standing::of(&record));
    let least_newest = if trusted { Some(0) } else { set.next_seq };
    let counts = standing.is_none() || least_newest.is_some();
    let standing =
        standing.zip(least_newest).map(|(own, least)| Standing { newest: own.newest.max(least), ..own });
    let FactSet { channel, mut facts, voucher, .. } = set;
    facts.retain(|fact| is_new(&record, fact));
    let passes_by_voucher = |fact: &Fact| match (fact, &record.saved, &voucher) {
        (Fact::Preimage(_), ..) => true,
        (Fact::Revocation(revocation), Some(saved), Some(voucher)) => {
            let is_its_point = |point: &_| core.signer.is_vouched_for(&revocation.secret, point, voucher);
            saved.check_revocation_by(revocation, is_its_point).is_ok()
        }
        (Fact::Revocation(_), ..) => false,
    };
    let is_vouched_for = facts.iter().all(passes_by_voucher);
    let is_known = record.states().next().is_some() || record.pruned;
    let facts = if is_known { Ok(facts) } else { Err(Invalid::UnknownChannel) };
    Offered { channel, trusted, counts, against: Some(record), is_vouched_for, facts, standing }
}

fn conclude(core: &mut Core, reply: ReplyTo, offered: Vec<Offered>) {
    // A rejoin may have begun since the request came, and then the check is void.
    let current = ReplyTo { vector: core.vector(), ..reply };
    if current.vector != reply.vector {
        return core.answer_now(current, Answer::Behind);
    }
    let standings = offered.iter().filter_map(|offered| offered.standing).collect();
    let mut objection = None;
    // Keeping facts copies those already kept, so a channel's sets are kept together.
    let mut good: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for Offered { channel, trusted, counts, facts, .. } in offered {
        let refusal = facts.map(|facts| good.entry(channel).or_default().extend(facts)).err();
        if refusal.is_some() {
            // This replica may just be behind, which is why a writer needs three refusals.
            core.lacking.push((None, Want::reaching(channel, core.record(channel).saved_count() + 1)));
        }
        match refusal {
            None if counts => {}
            Some(invalid) if trusted => _ = objection.get_or_insert(Answer::Refused(invalid.into())),
            _ => {
                core.trusted.want_soon(channel);
                objection = Some(Answer::Doubted);
            }
        }
    }
    good.into_iter().for_each(|(channel, facts)| keep(core, channel, facts));
    match objection {
        Some(objection) => core.answer_now(reply, objection),
        None => core.answer(reply, Answer::FactsSaved(standings)),
    }
}

/// What the tail holds does not count as known, since a tail may yet be replaced.
fn is_new(record: &Channel, fact: &Fact) -> bool {
    let in_saved_state = match (fact, &record.saved) {
        (Fact::Revocation(revocation), Some(saved)) => {
            saved.revocations.get(revocation.number) == Some(revocation.secret)
        }
        _ => false,
    };
    !record.pruned && !in_saved_state && record.facts.binary_search(fact).is_err()
}
