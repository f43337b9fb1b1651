//! Which valid updates the cluster still declines to take.
//!
//! These rules depend on settings, so they are never applied to anything stored, nor to an update that may be
//! saved already. Dropping such an update could bring back the revoked state before it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use channel::{ChannelLimits, ChannelParams, Side, commitment_weight};

/// What one past HTLC takes of a store, with its share of the index.
pub const BYTES_PER_PAST_HTLC: u64 = 49;

/// The `[limits]` table of the cluster file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// The least time that a new channel must leave for a penalty.
    pub min_counterparty_delay: u16,
    /// The longest that a new channel may lock the holder's money after a forced close.
    pub max_holder_delay: u16,
    /// With `max_dust_sat`, bounds a commitment's fee by its size.
    pub max_feerate_sat_vb: u32,
    pub max_dust_sat: u64,
    /// Bounds it by the funding, since the counterparty can pad a commitment with HTLCs.
    pub max_fee_percent: u8,
    /// The HTLCs that one channel may ever have had. Each is kept for a penalty until the channel is pruned.
    /// The default is only the least: see [`Limits::on_disk`].
    pub max_past_htlcs: u64,
    /// Channels whose funding a counterparty has promised and the chain does not show.
    pub max_unfunded_channels: u64,
}

/// What a node can do about a step that is refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Node {
    /// It sends its own HTLCs and `update_fee` only once their step is saved.
    #[default]
    TakesBack,
    /// It can only close the channel, so it asks before it forwards.
    AsksFirst,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum OverLimit {
    #[error(
        "the counterparty's to_self_delay of {blocks} is too short to punish in: \
         limits.min_counterparty_delay is {least}"
    )]
    DelayTooShort { blocks: u16, least: u16 },
    #[error("the holder's to_self_delay of {blocks} is too long: limits.max_holder_delay is {most}")]
    DelayTooLong { blocks: u16, most: u16 },
    #[error(
        "a commitment's fee and dust could cost the holder {fee_sat} sat, over its limit of {limit_sat} sat"
    )]
    Fee { fee_sat: u64, limit_sat: u64 },
    #[error("the channel has had {most} HTLCs (limits.max_past_htlcs), and may only resolve them and close")]
    PastHtlcs { most: u64 },
    #[error("{most} channels wait for their funding (limits.max_unfunded_channels)")]
    UnfundedChannels { most: u64 },
    #[error("the funding output on chain is not the one that the channel names")]
    Misfunded,
    #[error("a commitment has more HTLCs one way than the {most} that the channel was opened with")]
    Slots { most: u16 },
    #[error("the channel's limits allow a fee of {fee_sat} sat, and the cluster's only {limit_sat} sat")]
    LimitsTooHigh { fee_sat: u64, limit_sat: u64 },
    #[error(
        "the counterparty's dust limit of {sat} sat would let a payer close the channel: its limits allow {most_sat}"
    )]
    DustLimitTooHigh { sat: u64, most_sat: u64 },
}

/// Why the holder may not offer an HTLC now, or settle a payment. It fails the incoming one back, and nothing closes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Undefended {
    #[error(
        "the fee wallet has {held_sat} sat that it could use, and would need {needed_sat} sat to defend it"
    )]
    FeeWallet { needed_sat: u64, held_sat: u64 },
    #[error("no replica has a current view of the chain, so its incoming channel may be closed")]
    ChainUnknown,
    #[error("an HTLC with its payment hash came in on a channel that is closed or closing")]
    IncomingClosed,
    #[error("the onward channel has had all the HTLCs that it may (limits.max_past_htlcs)")]
    ChannelFull,
    #[error("the commitment that it came in on has too many smaller HTLCs to be worth confirming for it")]
    IncomingPadded,
    #[error(
        "the holder would offer more small HTLCs on the onward channel than its balance there can confirm"
    )]
    OnwardPadded,
    #[error("at the cluster's height it has expired, or leaves no blocks for a close and a claim")]
    Expired,
}

/// A trimmed HTLC must cost no more than its output would at the channel's highest rate, so that the slots bound the dust.
pub fn admit_dust_limit(params: &ChannelParams, sat: u64) -> Result<(), OverLimit> {
    let most_sat = params.limits.map(|limits| 43 * u64::from(limits.feerate_sat_vb));
    most_sat
        .filter(|most_sat| sat > *most_sat)
        .map_or(Ok(()), |most_sat| Err(OverLimit::DustLimitTooHigh { sat, most_sat }))
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            min_counterparty_delay: 72,
            max_holder_delay: 2016,
            max_feerate_sat_vb: 500,
            max_dust_sat: 100_000,
            max_fee_percent: 10,
            max_past_htlcs: 16_000_000,
            max_unfunded_channels: 10_000,
        }
    }
}

impl Limits {
    /// The limits in force where history has this much room, used or free. A lower count would close busy channels
    /// for their age, and those that a peer floods through the node. The writer rations failed payments instead.
    pub fn on_disk(self, room_bytes: u64) -> Self {
        if self.max_past_htlcs != Self::default().max_past_htlcs {
            return self;
        }
        let share = room_bytes / BYTES_PER_PAST_HTLC;
        Self { max_past_htlcs: self.max_past_htlcs.max(share), ..self }
    }

    /// The most that a commitment with this many HTLCs may leave to the miner, of the holder's money, on a channel
    /// that has no limits of its own.
    pub fn fee_limit_sat(&self, funding_sat: u64, htlcs: usize, funder: Side, node: Node) -> u64 {
        let by_rate = |htlcs| commitment_weight(htlcs).to_vbytes_ceil() * u64::from(self.max_feerate_sat_vb);
        let by_size = |htlcs| by_rate(htlcs).saturating_add(self.max_dust_sat);
        let by_funding = funding_sat.saturating_mul(self.max_fee_percent.into()) / 100;
        // In a fee spike, even a bare commitment takes a large part of a small channel.
        let for_small_channels = by_size(0).min(funding_sat / 3);
        // Refusing such a funder's own `update_fee` would force a close in the same spike.
        let least = if (funder, node) == (Side::Holder, Node::AsksFirst) { by_rate(0) } else { 0 };
        by_size(htlcs).min(by_funding.max(for_small_channels)).max(least)
    }

    /// The limits that a node should open such a channel with. None fit a tiny one.
    pub fn for_channel(&self, funding_sat: u64, funder: Side, node: Node) -> Option<ChannelLimits> {
        ChannelLimits::within(self.fee_limit_sat(funding_sat, 0, funder, node))
    }

    pub fn admit_opening(&self, params: &ChannelParams, unfunded: u64, node: Node) -> Result<(), OverLimit> {
        let Self { min_counterparty_delay: least, max_holder_delay: most, .. } = *self;
        if params.counterparty.to_self_delay < least {
            return Err(OverLimit::DelayTooShort { blocks: params.counterparty.to_self_delay, least });
        }
        if params.holder.to_self_delay > most {
            return Err(OverLimit::DelayTooLong { blocks: params.holder.to_self_delay, most });
        }
        if !params.holder_is_funder && unfunded >= self.max_unfunded_channels {
            return Err(OverLimit::UnfundedChannels { most: self.max_unfunded_channels });
        }
        let limit_sat = self.fee_limit_sat(params.funding.value_sat, 0, params.funder(), node);
        match params.limits.map(|limits| limits.fee_sat()) {
            Some(fee_sat) if fee_sat > limit_sat => Err(OverLimit::LimitsTooHigh { fee_sat, limit_sat }),
            _ => Ok(()),
        }
    }
}
