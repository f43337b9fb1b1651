//! Telling whether the node knows all that the cluster has saved for a channel. It does no I/O.
//!
//! LDK takes a commitment that it does not know for one with no HTLCs, and refunds them all upstream.

use std::{collections::HashMap, sync::Arc};

use channel::{ChannelState, CounterpartyCommitment, Direction, Htlc, PaymentHash};
use lightning::ln::channel_state::{
    ChannelDetails, InboundHTLCDetails, InboundHTLCStateDetails, OutboundHTLCDetails,
    OutboundHTLCStateDetails,
};

use crate::signing::outbox::{Asked, Outbox};

/// What the node's store says of its own age.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Age {
    #[default]
    Current,
    /// The store lacks the last request for a signature. A store that defers its flush can lose that in a
    /// crash, so only LDK can tell.
    Unproven,
    Behind,
}

/// The cluster gets our commitment only once LDK has persisted it, and theirs only once LDK has persisted the
/// revocation before it. So no crash leaves the cluster further ahead than that.
pub(crate) fn age_of(outbox: &Outbox, state: &ChannelState) -> Age {
    let lacks_holder = state.holder.as_ref().is_some_and(|saved| !outbox.covers_holder(saved));
    let revoked = outbox.revocation.map_or(0, |revocation| revocation.number + 1);
    if lacks_holder || state.counterparty_number() > Some(revoked + 1) {
        return Age::Behind;
    }
    match (outbox.asked, state.counterparty.last()) {
        (Some(asked), Some(signed))
            if asked.number <= signed.commitment.number && asked != Asked::of(signed) =>
        {
            Age::Unproven
        }
        _ => Age::Current,
    }
}

/// The guard takes a revocation only once the cluster has signed the next commitment, so the cluster has lost that.
pub(crate) fn is_ahead(outbox: &Outbox, state: &ChannelState) -> bool {
    outbox.revocation.is_some_and(|revocation| Some(revocation.number) >= state.counterparty_number())
}

/// The newest commitment of theirs that both LDK and the cluster have.
pub(crate) fn last_signed(outbox: &Outbox, state: &ChannelState) -> Option<Arc<CounterpartyCommitment>> {
    let is_known = |signed: &CounterpartyCommitment| {
        outbox.asked.is_none_or(|asked| signed.commitment.number < asked.number || asked == Asked::of(signed))
    };
    state.counterparty.iter().rfind(|signed| is_known(signed)).cloned()
}

/// An opening that nothing has followed can be lost in a crash, and holds no payment.
pub(crate) fn is_unused(state: &ChannelState) -> bool {
    state.holder_number().max(state.counterparty_number()) <= Some(0)
}

/// An HTLC that LDK has sent or received, and whether it holds it for locked in on both sides.
pub(crate) struct Known {
    htlc: Htlc,
    is_committed: bool,
}

pub(crate) fn known_to(channel: &ChannelDetails) -> Vec<Known> {
    let incoming = channel.pending_inbound_htlcs.iter().map(|htlc| Known {
        htlc: received(htlc),
        is_committed: htlc.state == Some(InboundHTLCStateDetails::Committed),
    });
    // One with no id is still waiting to be sent.
    let outgoing = channel.pending_outbound_htlcs.iter().filter(|htlc| htlc.htlc_id.is_some()).map(|htlc| {
        Known { htlc: offered(htlc), is_committed: htlc.state == Some(OutboundHTLCStateDetails::Committed) }
    });
    incoming.chain(outgoing).collect()
}

fn offered(htlc: &OutboundHTLCDetails) -> Htlc {
    Htlc {
        direction: Direction::Offered,
        amount_msat: htlc.amount_msat,
        payment_hash: PaymentHash(htlc.payment_hash.0),
        cltv_expiry: htlc.cltv_expiry,
    }
}

fn received(htlc: &InboundHTLCDetails) -> Htlc {
    Htlc {
        direction: Direction::Received,
        amount_msat: htlc.amount_msat,
        payment_hash: PaymentHash(htlc.payment_hash.0),
        cltv_expiry: htlc.cltv_expiry,
    }
}

/// Whether the last commitment that the cluster signed has only HTLCs that LDK knows, and has dropped none that
/// LDK still holds for locked in.
pub(crate) fn ldk_knows(known: &[Known], state: &ChannelState) -> bool {
    let Some(newest) = state.counterparty.last() else { return true };
    let signed = count(newest.commitment.htlcs.iter());
    let all = count(known.iter().map(|known| &known.htlc));
    let committed = count(known.iter().filter(|known| known.is_committed).map(|known| &known.htlc));
    // Only these are sure not to be dust, which the cluster never sees.
    let mut with_outputs = state.counterparty.iter().flat_map(|version| version.commitment.htlcs.iter());
    with_outputs.all(|htlc| committed.get(htlc) <= signed.get(htlc) && signed.get(htlc) <= all.get(htlc))
}

fn count<'a>(htlcs: impl Iterator<Item = &'a Htlc>) -> HashMap<&'a Htlc, usize> {
    let mut counts = HashMap::new();
    htlcs.for_each(|htlc| *counts.entry(htlc).or_default() += 1);
    counts
}

#[cfg(test)]
mod tests {
    use channel::{Revocation, Secret};

    use super::*;
    use crate::samples::{holder, htlc, state, theirs};

    fn outbox(holder_number: u64, revoked: u64, asked: u64) -> Outbox {
        Outbox {
            holder: Some(holder(holder_number, 1)),
            revocation: Some(Revocation { number: revoked, secret: Secret([1; 32]) }),
            asked: Some(Asked::of(&theirs(asked, &[]))),
            ..Outbox::default()
        }
    }

    #[test]
    fn a_store_is_behind_if_it_lacks_a_commitment_of_either_side() {
        let saved = state(holder(5, 1), &[theirs(7, &[]), theirs(8, &[])]);
        assert_eq!(age_of(&outbox(5, 6, 8), &saved), Age::Current);
        assert_eq!(age_of(&outbox(6, 7, 9), &saved), Age::Current);
        assert_eq!(age_of(&outbox(4, 6, 8), &saved), Age::Behind);
        assert_eq!(age_of(&Outbox { holder: Some(holder(5, 2)), ..outbox(5, 6, 8) }, &saved), Age::Behind);
        assert_eq!(age_of(&outbox(5, 5, 7), &saved), Age::Behind);
        assert_eq!(age_of(&outbox(5, 6, 7), &saved), Age::Unproven);
        assert_eq!(age_of(&Outbox::default(), &saved), Age::Behind);
    }

    #[test]
    fn a_signature_that_the_store_lacks_justifies_no_revocation() {
        let lost = theirs(8, &[htlc(Direction::Offered, 1)]);
        let saved = state(holder(5, 1), &[theirs(7, &[]), lost]);
        assert_eq!(last_signed(&outbox(4, 5, 7), &saved), Some(theirs(7, &[])));
        assert_eq!(last_signed(&outbox(5, 6, 8), &saved), Some(theirs(7, &[])));
    }

    #[test]
    fn ldk_must_know_each_htlc_that_was_added_and_each_that_was_dropped() {
        let [paid, part] = [htlc(Direction::Received, 1), htlc(Direction::Offered, 2)];
        let saved = state(holder(5, 1), &[theirs(7, &[paid, part]), theirs(8, &[part, part])]);
        let knows = |htlcs: &[(Htlc, bool)]| {
            let known: Vec<_> =
                htlcs.iter().map(|&(htlc, is_committed)| Known { htlc, is_committed }).collect();
            ldk_knows(&known, &saved)
        };
        let dust = htlc(Direction::Received, 3);
        assert!(knows(&[(paid, false), (part, true), (part, false), (dust, true)]));
        assert!(!knows(&[(paid, false), (part, true)]));
        assert!(!knows(&[(paid, true), (part, true), (part, false)]));
    }
}
