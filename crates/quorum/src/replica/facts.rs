//! Taking preimages and revocations. They need no epoch, and a sealed channel takes them too.
//!
//! So does a doubted replica. Its record may be old, but whatever passes a check against it is true.

use std::mem;

use channel::{ChannelId, Invalid};

use super::{acceptor, core::Core, fetcher::Want};
use crate::{
    Answer, Change, Channel, Fact, FactSet, MAX_FACTS, Refusal, Standing,
    cadence::Cadence,
    job::{Offered, ReplyTo, Work},
};

/// Facts that have passed their checks, and may wait for a flush that something else needs.
#[derive(Default)]
pub(super) struct Checked {
    waiting: Vec<(ReplyTo, Vec<Offered>)>,
    pub updates: Cadence,
}

/// The answer is yes only if every set is good. Good sets are kept either way.
pub(super) fn take(core: &mut Core, reply: ReplyTo, sets: Vec<FactSet>) {
    let count: usize = sets.iter().map(|set| set.facts.len().max(1)).sum();
    if count > MAX_FACTS {
        let why = format!("{count} facts in one request, and the limit is {MAX_FACTS}");
        return core.answer_now(reply, Answer::Refused(Refusal::BadRequest(why)));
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
    let offered: Vec<_> = sets.into_iter().map(|set| screen(core, set)).collect();
    if offered.iter().any(|offered| offered.against.is_some()) {
        core.work_now(reply, Work::CheckFacts(offered));
    } else {
        conclude(core, reply, offered);
    }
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

/// Makes every check that needs no curve arithmetic.
fn screen(core: &Core, set: FactSet) -> Offered {
    let record = core.record(set.channel);
    let trusted = core.trusted.channel(set.channel);
    let standing = set.has_preimage().then(|| Standing::of(&record));
    let least_newest = if trusted { Some(0) } else { set.next_seq };
    let counts = standing.is_none() || least_newest.is_some();
    let standing =
        standing.zip(least_newest).map(|(own, least)| Standing { newest: own.newest.max(least), ..own });
    let FactSet { channel, mut facts, .. } = set;
    facts.retain(|fact| is_new(&record, fact));
    let needs_curve = facts.iter().any(|fact| matches!(fact, Fact::Revocation(_)));
    // Only a saved commitment can be revoked. A tail may be junk, with any point in it.
    let against = record.saved.clone().filter(|_| needs_curve);
    let facts = match record.states().next() {
        None if !record.pruned => Err(Invalid::UnknownChannel),
        _ if needs_curve && against.is_none() => Err(Invalid::UnknownCommitment),
        _ => check_preimages(&record, &facts).map(|()| facts),
    };
    Offered { channel, trusted, counts, against, facts, standing }
}

fn conclude(core: &mut Core, reply: ReplyTo, offered: Vec<Offered>) {
    // A rejoin may have begun since the request came, and then the check is void.
    let current = ReplyTo { vector: core.vector(), ..reply };
    if current.vector != reply.vector {
        return core.answer_now(current, Answer::Behind);
    }
    let standings = offered.iter().filter_map(|offered| offered.standing).collect();
    let mut objection = None;
    for Offered { channel, trusted, counts, facts, .. } in offered {
        let refusal = facts.map(|facts| keep(core, channel, facts)).err();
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
    !record.pruned && !in_saved_state && !record.facts.contains(fact)
}

fn check_preimages(record: &Channel, facts: &[Fact]) -> Result<(), Invalid> {
    let mut live = None;
    for fact in facts {
        if let Fact::Preimage(preimage) = fact
            && !live.get_or_insert_with(|| record.live_hashes()).contains(&preimage.hash())
        {
            return Err(Invalid::UnknownPaymentHash);
        }
    }
    Ok(())
}
