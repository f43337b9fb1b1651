//! Taking preimages and revocations. They need no epoch, and a sealed channel takes them too.

use channel::{ChannelId, Invalid};
use signer::Receipt;

use super::{acceptor, core::Core, fetcher::Want};
use crate::{
    Answer, Change, Channel, Fact, MAX_FACTS, Refusal,
    job::{ReplyTo, Work},
};

pub(super) fn take(
    core: &mut Core,
    reply: ReplyTo,
    id: ChannelId,
    receipt: Option<Receipt>,
    mut facts: Vec<Fact>,
) {
    if facts.len() > MAX_FACTS {
        let why = format!("{} facts in one request, and the limit is {MAX_FACTS}", facts.len());
        return core.answer_now(reply, Answer::Refused(Refusal::BadRequest(why)));
    }
    if let Some(receipt) = &receipt {
        acceptor::settle(core, id, receipt);
    }
    let record = core.record(id);
    // What the tail holds does not count as known, since a tail may yet be replaced.
    facts.retain(|fact| !record.pruned && !record.facts.contains(fact) && !is_in_saved_state(&record, fact));
    let needs_curve = facts.iter().any(|fact| matches!(fact, Fact::Revocation(_)));
    match (check_preimages(&record, &facts), record.states().next()) {
        (Ok(()), Some(state)) if needs_curve => {
            core.work_now(reply, Work::CheckFacts { state: state.clone(), facts });
        }
        (Ok(()), None) if !record.pruned => checked(core, reply, id, Err(Invalid::UnknownChannel)),
        (result, _) => checked(core, reply, id, result.map(|()| facts)),
    }
}

pub(super) fn checked(core: &mut Core, reply: ReplyTo, id: ChannelId, facts: Result<Vec<Fact>, Invalid>) {
    // A rejoin may have begun or ended since the request came, and then the check is void.
    let current = ReplyTo { vector: core.vector(), ..reply };
    if current.vector != reply.vector {
        return core.answer_now(current, Answer::Behind);
    }
    if !core.vouches_for(reply, id) {
        return;
    }
    match facts {
        Ok(facts) => {
            keep(core, id, facts);
            core.answer(reply, Answer::FactsSaved);
        }
        Err(invalid) => {
            // This replica may just be behind, which is why a writer needs three refusals.
            core.lacking.push((None, Want::reaching(id, core.record(id).saved_count() + 1)));
            core.answer_now(reply, Answer::Refused(invalid.into()));
        }
    }
}

pub(super) fn keep(core: &mut Core, channel: ChannelId, mut facts: Vec<Fact>) {
    let record = core.record(channel);
    facts.retain(|fact| !record.facts.contains(fact));
    if !facts.is_empty() {
        core.commit(Change::Facts { channel, facts });
    }
}

fn is_in_saved_state(record: &Channel, fact: &Fact) -> bool {
    let (Fact::Revocation(revocation), Some(saved)) = (fact, &record.saved) else { return false };
    saved.revocations.get(revocation.number) == Some(revocation.secret)
}

fn check_preimages(record: &Channel, facts: &[Fact]) -> Result<(), Invalid> {
    let mut live = None;
    for fact in facts {
        if let Fact::Preimage(preimage) = fact
            && !live.get_or_insert_with(|| record.live_hashes()).contains(&preimage.hash())
        {
            let known = record.states().next().is_some();
            return Err(if known { Invalid::UnknownPaymentHash } else { Invalid::UnknownChannel });
        }
    }
    Ok(())
}
