//! The messages that only the gateway sends.

use std::collections::{BTreeSet, HashSet};

use bitcoin::Address;
use channel::{Basepoints, ChannelId, Point, Revocation};
use client::{Saved, View};
use policy::Limits;
use quorum::{
    ChannelBrief, CloseStatus, ConfirmedClose, Event, FailedHtlc, OnChain, Spender, Status, Trust,
    UnclaimedHtlc,
};

use crate::{
    Proto, health,
    pb::{self, event::Kind, funding_spent},
};

pub(crate) fn keys(id: ChannelId, basepoints: &Basepoints, points: &[Point]) -> pb::Keys {
    pb::Keys {
        channel: id.0,
        basepoints: basepoints.to_proto(),
        points: points.iter().map(Point::to_proto).collect(),
    }
}

pub(crate) fn saved(saved: &Saved, ticket: u64) -> pb::Saved {
    pb::Saved {
        seq: saved.seq,
        revocation: saved.secret.map(|(number, secret)| Revocation { number, secret }.to_proto()),
        signatures: saved.signatures.to_proto(),
        next_point: saved.next_point.to_proto(),
        ticket,
    }
}

/// `None` until three replicas agree on the sweep address.
pub(crate) fn settings(
    statuses: &[Option<Status>],
    limits: Limits,
    funding_sat: Option<u64>,
) -> Option<pb::Settings> {
    let sweep_address = Status::agreed_sweep_address(statuses)?.to_owned();
    let sweep_script =
        sweep_address.parse::<Address<_>>().ok()?.assume_checked().script_pubkey().into_bytes();
    // For a node that can take a step back, it makes no difference who funds.
    let channel_limits = funding_sat
        .and_then(|sat| limits.for_channel(sat, channel::Side::Holder, policy::Node::TakesBack))
        .to_proto();
    let limits = pb::Limits {
        min_counterparty_delay: limits.min_counterparty_delay.into(),
        max_holder_delay: limits.max_holder_delay.into(),
        max_feerate_sat_vb: limits.max_feerate_sat_vb,
        max_dust_sat: limits.max_dust_sat,
        max_fee_percent: limits.max_fee_percent.into(),
        max_past_htlcs: limits.max_past_htlcs,
        max_unfunded_channels: limits.max_unfunded_channels,
        max_htlcs_each_way: channel::MAX_HTLCS as u32 / 2,
        min_output_sat: channel::DUST_SAT,
        max_closing_fee_sat: signer::MAX_CLOSING_FEE_SAT,
    };
    Some(pb::Settings { sweep_script, sweep_address, limits: Some(limits), channel_limits })
}

pub(crate) fn channel(record: &View, on_chain: &OnChain, ticket: u64) -> pb::Channel {
    let state = record.current();
    // A replica that has told of a failure may have yet to copy a preimage that came after it.
    let preimages: BTreeSet<_> = record.preimages().chain(on_chain.preimages.iter().copied()).collect();
    let known: HashSet<_> = preimages.iter().map(|preimage| preimage.hash()).collect();
    let is_paid = |hash: &channel::PaymentHash| record.pruned || record.is_claimed(*hash);
    let told = on_chain.preimages.iter().map(|preimage| preimage.hash());
    let paid = BTreeSet::from_iter(known.iter().copied().filter(is_paid).chain(told));
    let stored = record.failed_htlcs();
    let stands = |htlc: &&FailedHtlc| match htlc.is_absent {
        true => !known.contains(&htlc.payment_hash),
        false => !record.is_claimed(htlc.payment_hash) || stored.binary_search(htlc).is_ok(),
    };
    // The chain is not asked about a pruned channel.
    let failures = BTreeSet::from_iter(stored.iter().filter(|_| record.pruned).chain(&on_chain.failed_htlcs));
    let unpaid = failures.into_iter().filter(stands);
    let unspent = on_chain.unclaimed_htlcs.iter().filter(|htlc| !paid.contains(&htlc.payment_hash));
    pb::Channel {
        channel: record.id.id.0,
        phase: phase(&ChannelBrief::of(record)).into(),
        seq: state.map_or(0, |state| state.seq),
        params: state.map(|state| state.params.to_proto()),
        holder: state.and_then(|state| state.holder.to_proto()),
        counterparty: state.map(|state| state.counterparty.to_proto()).unwrap_or_default(),
        preimages: preimages.iter().map(|preimage| preimage.to_proto()).collect(),
        paid_hashes: paid.iter().map(|hash| hash.to_proto()).collect(),
        failed_htlcs: unpaid.map(failed).collect(),
        unclaimed_htlcs: unspent.map(unclaimed).collect(),
        is_close_final: on_chain.is_close_final || record.pruned,
        is_chain_unknown: on_chain.is_unknown,
        is_undecided: record.is_undecided,
        close: close(on_chain.close.clone().unless_pruned(record).in_brief()),
        ticket,
    }
}

fn close(status: CloseStatus<ConfirmedClose>) -> Option<pb::CloseStatus> {
    let confirmed = status.confirmed().map(|close| pb::CloseStatus {
        spent: Some(pb::FundingSpent { txid: close.txid.to_vec(), by: spender(close.by).into() }),
        height: close.height,
        swept_sat: close.swept_sat,
        fees_sat: close.fees_sat,
    });
    (status != CloseStatus::Unknown).then(|| confirmed.unwrap_or_default())
}

fn failed(htlc: &FailedHtlc) -> pb::HtlcFailed {
    let FailedHtlc { payment_hash, cltv_expiry, is_absent } = *htlc;
    pb::HtlcFailed { payment_hash: payment_hash.to_proto(), cltv_expiry, is_absent }
}

fn unclaimed(htlc: &UnclaimedHtlc) -> pb::HtlcUnclaimed {
    let UnclaimedHtlc { payment_hash, cltv_expiry, claimable_sat } = *htlc;
    pb::HtlcUnclaimed { payment_hash: payment_hash.to_proto(), cltv_expiry, claimable_sat }
}

pub(crate) fn brief(brief: &ChannelBrief<ChannelId>) -> pb::ChannelBrief {
    pb::ChannelBrief {
        channel: brief.id.0,
        phase: phase(brief).into(),
        funding: brief.funding.to_proto(),
        holder_number: brief.holder_number,
        to_holder_sat: brief.to_holder_sat,
        htlcs: brief.htlcs,
        is_undecided: brief.is_undecided,
        close: close(brief.close),
    }
}

fn phase<C>(brief: &ChannelBrief<C>) -> pb::Phase {
    match brief {
        ChannelBrief { pruned: true, .. } => pb::Phase::Closed,
        ChannelBrief { frozen: true, .. } => pb::Phase::Frozen,
        ChannelBrief { sealed: true, .. } => pb::Phase::Sealed,
        _ => pb::Phase::Open,
    }
}

pub(crate) fn replica(status: &Status) -> pb::ReplicaStatus {
    pb::ReplicaStatus {
        replica: status.replica.into(),
        trusted: status.trust == Trust::Trusted,
        takes_updates: health::takes_updates(status),
        lag_ms: status.lag_ms,
        chain_height: status.chain.height,
        open_channels: status.open,
        fee_reserve_sat: status.chain.fee_reserve_sat,
        alarms: status.chain.alarms.clone(),
    }
}

pub(crate) fn event(event: Event<ChannelId>) -> pb::Event {
    let (channel, kind) = match event {
        Event::Frozen { channel, holder_number } => {
            (Some(channel), Kind::Frozen(pb::Frozen { holder_number }))
        }
        Event::FundingSpent { channel, txid, by, .. } => (
            Some(channel),
            Kind::FundingSpent(pb::FundingSpent { txid: txid.to_vec(), by: spender(by).into() }),
        ),
        Event::Preimage { channel, preimage } => {
            (Some(channel), Kind::PreimageSeen(pb::PreimageSeen { preimage: preimage.to_proto() }))
        }
        Event::HtlcFailed { channel, htlc } => (Some(channel), Kind::HtlcFailed(failed(&htlc))),
        Event::HtlcUnclaimed { channel, htlc } => (Some(channel), Kind::HtlcUnclaimed(unclaimed(&htlc))),
        Event::Resolved { channel } => (Some(channel), Kind::Resolved(pb::Resolved {})),
        Event::Alarm { channel, text } => (channel, Kind::Alarm(pb::Alarm { text })),
    };
    pb::Event { channel: channel.map(|id| id.0), kind: Some(kind) }
}

fn spender(by: Spender) -> funding_spent::Spender {
    match by {
        Spender::Holder => funding_spent::Spender::Holder,
        Spender::Counterparty => funding_spent::Spender::Counterparty,
        Spender::Revoked => funding_spent::Spender::Revoked,
        Spender::Cooperative => funding_spent::Spender::Cooperative,
        Spender::Unknown => funding_spent::Spender::Unknown,
    }
}

#[cfg(test)]
mod tests {
    use quorum::{Channel, Fact};

    use super::*;

    #[test]
    fn a_pruned_channel_shows_the_part_that_was_taken_back_beside_the_preimage_of_another() {
        let preimage = channel::Preimage([7; 32]);
        let part = FailedHtlc { payment_hash: preimage.hash(), cltv_expiry: 100, is_absent: false };
        let facts = [Fact::Preimage(preimage), Fact::Failed(part)].into_iter().collect();
        let record =
            Channel { pruned: true, facts, ..Channel::empty(channel::ChannelName::of_first_node(1)) };
        let view = View { record: record.into(), is_undecided: false, awaits_replica: false };
        let read = channel(&view, &OnChain::default(), 0);
        assert_eq!((read.failed_htlcs, read.preimages.len()), (vec![failed(&part)], 1));
    }

    #[test]
    fn a_read_shows_an_unclaimed_htlc_whose_preimage_came_from_another_part() {
        let preimage = channel::Preimage([7; 32]);
        let facts = [Fact::Preimage(preimage)].into_iter().collect();
        let record = Channel { facts, ..Channel::empty(channel::ChannelName::of_first_node(1)) };
        let view = View { record: record.into(), is_undecided: false, awaits_replica: false };
        let htlc = UnclaimedHtlc { payment_hash: preimage.hash(), cltv_expiry: 500, claimable_sat: 15_000 };
        let read = channel(&view, &OnChain { unclaimed_htlcs: vec![htlc], ..OnChain::default() }, 0);
        assert_eq!((read.preimages.len(), read.paid_hashes.len(), read.unclaimed_htlcs.len()), (1, 0, 1));
    }
}
