//! Asking what the chain has shown of a channel. One replica that has read it is enough, and the others prove nothing.

use std::time::Duration;

use quorum::{Answer, OnChain, Request, UnclaimedHtlc, replicas};

use super::{call::Call, link::Link};

/// After this, a majority's word that they do not know is the answer.
const PATIENCE: Duration = Duration::from_secs(2);

/// Whether its replica is to be asked again.
pub(super) fn is_worth_awaiting(found: &OnChain, call: &Call, link: &Link) -> bool {
    found.is_being_read && call.age(link) < PATIENCE
}

/// Whether nobody has known so far, and a replica that may know has yet to answer.
pub(super) fn lacks_a_reader(call: &Call, link: &Link) -> bool {
    let is_awaited = |replica| link.peers.is_live(replica, link.now) && call.poll.next_due(replica).is_some();
    matches!(call.request, Request::OnChain(_))
        && call.age(link) < PATIENCE
        && answers(call).all(|found| found.is_unknown)
        && replicas().any(is_awaited)
}

pub(super) fn merge(call: &Call) -> OnChain {
    let mut all = OnChain { is_unknown: true, ..OnChain::default() };
    for OnChain {
        is_misfunded,
        is_close_final,
        preimages,
        failed_htlcs,
        unclaimed_htlcs,
        is_unknown,
        is_being_read,
        close,
        origin,
    } in answers(call)
    {
        all.is_misfunded |= is_misfunded;
        all.is_close_final |= is_close_final;
        all.preimages.extend(preimages);
        all.failed_htlcs.extend(failed_htlcs);
        all.unclaimed_htlcs.extend(unclaimed_htlcs);
        all.is_unknown &= is_unknown;
        all.is_being_read |= is_being_read;
        all.close = all.close.newer(close.clone());
        all.origin = all.origin.merged(*origin);
    }
    all.is_being_read &= all.is_unknown;
    all.preimages.sort_unstable();
    all.preimages.dedup();
    all.failed_htlcs.sort_unstable();
    all.failed_htlcs.dedup();
    // The amount only falls, so the replica that has read furthest counts.
    let name = |htlc: &UnclaimedHtlc| (htlc.payment_hash, htlc.cltv_expiry);
    all.unclaimed_htlcs.sort_unstable();
    all.unclaimed_htlcs.dedup_by_key(|htlc| name(htlc));
    all.unclaimed_htlcs.retain(|htlc| {
        all.failed_htlcs
            .binary_search_by_key(&name(htlc), |failed| (failed.payment_hash, failed.cltv_expiry))
            .is_err()
    });
    all
}

fn answers(call: &Call) -> impl Iterator<Item = &OnChain> {
    call.poll.answers().filter_map(|(_, answer)| match answer {
        Answer::OnChain(found) => Some(found),
        _ => None,
    })
}
