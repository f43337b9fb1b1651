//! What the replicas sent to the chain, accepted or not: revoked states, needless closes, minorities.

use super::Evidence;
use super::faults::{Conditions, IN_FLIGHT_MS, SLACK_MS};
use super::findings::Findings;
use super::ledger::{Broadcast, Tx};
use crate::record::Stake;
use crate::report::Promise;

/// We close this many blocks after an HTLC that we offered expires.
pub const OFFERED_GRACE: u32 = 2;
/// And this many before one that we received does, if we hold its preimage.
const RECEIVED_MARGIN: u32 = 18;

/// Returns how many channels we closed unasked, and how many of those needlessly.
pub fn judge(evidence: &Evidence, findings: &mut Findings) -> (u64, u64) {
    let Evidence { ledger, timelines, .. } = evidence;
    let mut commitments_sent = 0;
    for broadcast @ Broadcast { t, replica, txid, .. } in &ledger.broadcasts {
        let tx = &ledger.txs[txid];
        let timeline = timelines.of_sender(broadcast);
        if !timeline
            .is_some_and(|timeline| timeline.could_broadcast(*replica, earliest_cause(evidence, tx), *t))
        {
            let how = format!("replica {replica} sent {txid} at {t:.0} ms with no majority behind it");
            findings.broken(Promise::MinorityRefuses, how);
        }
        if let (true, Some(ch), Some(number)) = (tx.is_ours, tx.closes, tx.number) {
            commitments_sent += 1;
            let saved = evidence.requests.histories[&ch].state;
            let sent = format!("channel {ch}: replica {replica} sent state {number} at {t:.0} ms");
            if number < saved {
                findings.broken(Promise::NeverRevoked, format!("{sent}, and its secret was released"));
            } else if number > saved.saturating_add(1) {
                findings.broken(Promise::InOrder, format!("{sent}, but the last one saved was {saved}"));
            }
        }
    }
    findings.examined(Promise::NeverRevoked, "commitments sent", commitments_sent);

    let (mut unasked, mut needless) = (0, 0);
    for ch in ledger.closings.keys() {
        let mut ours = ledger.closings_of(*ch).filter(|tx| tx.is_our_commitment());
        let Some(first) = ours.next() else { continue };
        if let Some(second) = ours.next() {
            let how = format!("channel {ch}: we signed two commitments, {} and {}", first.id, second.id);
            findings.broken(Promise::InOrder, how);
        }
        if evidence.requests.asked_at.get(ch).is_some_and(|asked| *asked <= first.seen + SLACK_MS) {
            continue;
        }
        unasked += 1;
        if !has_own_reason(evidence, *ch, first.seen) {
            needless += 1;
            let how =
                format!("channel {ch} was closed at {:.0} ms with no request and no HTLC due", first.seen);
            findings.broken(Promise::InOrder, how);
        }
    }
    (unasked, needless)
}

/// The earliest moment at which anyone could have wanted to send `tx`.
fn earliest_cause(evidence: &Evidence, tx: &Tx) -> f64 {
    if let Some(ch) = tx.closes.filter(|ch| !has_own_reason(evidence, *ch, tx.seen)) {
        return evidence.requests.asked_at.get(&ch).copied().unwrap_or(f64::NEG_INFINITY);
    }
    // Our own earlier transactions say nothing of when this one was decided: both may follow one round.
    let parents = tx.inputs.iter().filter_map(|input| evidence.ledger.txs.get(&input.spends.txid));
    let causes = parents.map(|parent| match (parent.is_ours, parent.closes) {
        (false, _) => parent.seen,
        (true, Some(_)) => earliest_cause(evidence, parent),
        (true, None) => f64::NEG_INFINITY,
    });
    causes.fold(f64::NEG_INFINITY, f64::max)
}

/// Whether the chain gave a reason to close by `t`, as far as the record can tell.
fn has_own_reason(evidence: &Evidence, ch: u32, t: f64) -> bool {
    let (Evidence { ledger, requests, .. }, timeline) = (evidence, evidence.timeline_of(ch));
    let history = &requests.histories[&ch];
    // Updates that were queued may settle an overdue HTLC between the decision to close and the seal.
    let was_just_due = history
        .due_until
        .is_some_and(|until| timeline.ms_while(Conditions::must_close, until, t) <= IN_FLIGHT_MS);
    let they_closed = ledger.closings_of(ch).any(|tx| !tx.is_ours && tx.seen <= t);
    let expiries_unknown = history.state > 0 && history.current.is_none();
    // Their previous commitment counts until its revocation has been saved, and a close begun before is over.
    let is_revoked =
        timeline.ms_while(Conditions::must_take_requests, history.saved_at, t) > 2.0 * IN_FLIGHT_MS;
    let previous = history.previous.filter(|_| !is_revoked);
    let mut stakes = [previous, history.current, history.proposed].into_iter().flatten();
    they_closed
        || expiries_unknown
        || was_just_due
        || ledger.height_at(t).is_some_and(|height| stakes.any(|stake| is_due(&stake, height)))
}

/// Whether an HTLC of this state may demand a close at this height.
pub fn is_due(stake: &Stake, height: u32) -> bool {
    stake.offered_expiry.is_some_and(|expiry| height >= expiry.saturating_add(OFFERED_GRACE))
        || stake.received_expiry.is_some_and(|expiry| height.saturating_add(RECEIVED_MARGIN) >= expiry)
}
