//! Keeps a channel's fee within its limit whatever a payer does, since LDK can take nothing back.
//!
//! A channel is opened with so many slots each way and a highest rate. LDK accepts no dust limit over 546 sat, so a
//! trimmed HTLC costs less than an output does at that rate, and the slots bound the dust too.

use std::{
    collections::VecDeque,
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering},
    },
};

use bitcoin::secp256k1::PublicKey;
use channel::{ChannelLimits, ChannelParams, Commitment, MAX_HTLCS, OwnFees, Point, Side, Step};
use lightning::{
    chain::chaininterface::{ConfirmationTarget, FeeEstimator},
    ln::{
        channel_state::ChannelDetails,
        channelmanager::AChannelManager,
        msgs::{AcceptChannel, MessageSendEvent, OpenChannel},
    },
    util::config::{
        ChannelConfigUpdate,
        MaxDustHTLCExposure::{self, FixedLimitMsat},
    },
};
use parking_lot::Mutex;
use policy::{FeeRoom, Limits, Node};

use crate::{convert::LdkChannelId, payments::bursts::Link, signing::ledger::Ledger};

/// Any channel may pay this, so it is the cap until the guard has seen them all.
const LEAST_CAP_PER_KW: u32 = ChannelLimits::USUAL.feerate_sat_vb * 250;
pub(crate) const LDKS_MOST_DUST_LIMIT_SAT: u64 = 546;
const OPENINGS_KEPT: usize = 1024;

/// The `ChannelManager`'s fee estimator, from [`Guard::fee_estimator`](crate::Guard::fee_estimator).
pub struct CappedFees<F> {
    estimator: F,
    cap_per_kw: Arc<AtomicU32>,
    estimate_per_kw: Arc<AtomicU32>,
}

impl<F: Deref<Target: FeeEstimator>> FeeEstimator for CappedFees<F> {
    fn get_est_sat_per_1000_weight(&self, target: ConfirmationTarget) -> u32 {
        let estimate = self.estimator.get_est_sat_per_1000_weight(target);
        match target {
            ConfirmationTarget::AnchorChannelFee => {
                self.estimate_per_kw.store(estimate, Ordering::Relaxed);
                estimate.min(self.cap_per_kw.load(Ordering::Relaxed).max(LEAST_CAP_PER_KW))
            }
            _ => estimate,
        }
    }
}

/// What the limits of new channels follow from.
#[derive(Default)]
pub(crate) struct Terms {
    /// What the replicas last agreed on.
    pub limits: Mutex<Limits>,
    is_rate_capped: AtomicBool,
    cap_per_kw: Arc<AtomicU32>,
    /// The node's, when LDK last asked.
    estimate_per_kw: Arc<AtomicU32>,
    /// Of the latest openings, by the peer's funding key. LDK shows them to no signer.
    dust_limits: Mutex<VecDeque<(Point, u64)>>,
}

impl Terms {
    pub fn note_dust_limit(&self, funding_key: PublicKey, sat: u64) {
        let mut limits = self.dust_limits.lock();
        limits.push_front((Point(funding_key.serialize()), sat.min(LDKS_MOST_DUST_LIMIT_SAT)));
        limits.truncate(OPENINGS_KEPT);
    }

    /// The most that the peer's dust limit can be, for a channel that is being opened.
    pub fn peers_dust_limit_sat(&self, params: &ChannelParams) -> u64 {
        let limits = self.dust_limits.lock();
        let stated = limits.iter().filter(|(key, _)| *key == params.counterparty.keys.funding);
        stated.map(|(_, sat)| *sat).max().unwrap_or(LDKS_MOST_DUST_LIMIT_SAT)
    }

    pub fn cap<F>(&self, estimator: F) -> CappedFees<F> {
        self.is_rate_capped.store(true, Ordering::Relaxed);
        CappedFees {
            estimator,
            cap_per_kw: self.cap_per_kw.clone(),
            estimate_per_kw: self.estimate_per_kw.clone(),
        }
    }

    /// LDK has one rate for all channels that the node funds, so the tightest guarded one caps it. But nobody sends
    /// an adopted one's commitment in a package, so that has to pay its own way into mempools.
    ///
    /// Returns which channels to replace, if they give others the wrong rate for the node's estimate.
    pub fn cap_for(
        &self,
        guarded: &[(LdkChannelId, Arc<ChannelParams>)],
        adopted: &[LdkChannelId],
    ) -> Option<String> {
        let opening = self.opening_per_kw();
        let limits = *self.limits.lock();
        let caps = Vec::from_iter(guarded.iter().map(|(id, params)| (*id, most_per_kw(params, &limits))));
        let tightest = caps.iter().map(|(_, cap)| *cap).fold(opening, u32::min);
        self.cap_per_kw.store(if adopted.is_empty() { tightest } else { u32::MAX }, Ordering::Relaxed);

        let estimate = self.estimate_per_kw.load(Ordering::Relaxed);
        let under = |rate| {
            Vec::from_iter(
                caps.iter().filter(|(_, cap)| LEAST_CAP_PER_KW.max(*cap) < rate).map(|(id, _)| *id),
            )
        };
        let (harm, culprits) = match adopted {
            [] => (
                "hold the fee rate of the node's commitments under its estimate",
                under(estimate.min(opening)),
            ),
            _ if under(estimate).is_empty() => return None,
            _ => ("are adopted, and take the fee rate of guarded ones past their limit", adopted.to_vec()),
        };
        let mut names = Vec::from_iter(culprits.iter().map(ToString::to_string));
        names.sort();
        (!names.is_empty()).then(|| format!("these channels {harm}, so replace them: {}", names.join(", ")))
    }

    /// What a new channel of any size allows, since LDK takes its rate before the guard hears of it.
    fn opening_per_kw(&self) -> u32 {
        self.for_channel(0, Side::Holder)
            .map_or(0, |limits| limits.feerate_sat_vb * 250)
            .max(LEAST_CAP_PER_KW)
    }

    fn for_channel(&self, funding_sat: u64, funder: Side) -> Option<ChannelLimits> {
        let limits = self.limits.lock().for_channel(funding_sat, funder, Node::AsksFirst)?;
        let sets_rate = funder == Side::Holder && self.is_rate_capped.load(Ordering::Relaxed);
        Some(if sets_rate { policy::for_a_spike(limits) } else { limits })
    }

    /// A funder states no limits whose rate it might pass.
    pub fn stated_in(&self, params: ChannelParams) -> ChannelParams {
        let limits = self.for_channel(params.funding.value_sat, params.funder());
        let keeps_rate = self.is_rate_capped.load(Ordering::Relaxed)
            && limits.is_some_and(|limits| limits.feerate_sat_vb * 250 >= self.opening_per_kw());
        if params.holder_is_funder && !keeps_rate {
            tracing::warn!(
                "a new channel has no limits: the node lacks Guard::fee_estimator, or its fee limit is too low"
            );
            return params;
        }
        ChannelParams { limits, ..params }
    }

    fn lower_slots(&self, slots: &mut u16, funding_sat: u64, funder: Side) {
        *slots = self.for_channel(funding_sat, funder).map_or(1, |limits| limits.htlcs_each_way).min(*slots);
    }

    /// For the message of either side. LDK has no setting for the HTLCs that it offers, and goes by the peer's word.
    pub fn lower_slots_in_open(&self, open: &mut OpenChannel, sender: Side) {
        let fields = &mut open.common_fields;
        self.lower_slots(&mut fields.max_accepted_htlcs, fields.funding_satoshis, sender);
    }

    /// The same. `channels` are those that LDK has with the peer.
    pub fn lower_slots_in_accept(
        &self,
        accept: &mut AcceptChannel,
        sender: Side,
        channels: &[ChannelDetails],
    ) {
        let fields = &mut accept.common_fields;
        if let Some(channel) =
            channels.iter().find(|channel| channel.channel_id == fields.temporary_channel_id)
        {
            self.lower_slots(&mut fields.max_accepted_htlcs, channel.channel_value_satoshis, sender.other());
        }
    }

    pub fn lower_our_slots(&self, messages: &mut [MessageSendEvent], manager: &impl AChannelManager) {
        for message in messages {
            match message {
                MessageSendEvent::SendOpenChannel { msg, .. } => self.lower_slots_in_open(msg, Side::Holder),
                MessageSendEvent::SendAcceptChannel { node_id, msg } => {
                    let channels = manager.get_cm().list_channels_with_counterparty(node_id);
                    self.lower_slots_in_accept(msg, Side::Holder, &channels);
                }
                _ => {}
            }
        }
    }
}

fn most_per_kw(params: &ChannelParams, limits: &Limits) -> u32 {
    if let Some(own) = params.limits {
        return FeeRoom::of(own, LDKS_MOST_DUST_LIMIT_SAT).most_per_kw(2 * own.htlcs_each_way);
    }
    let limit_sat =
        limits.fee_limit_sat(params.funding.value_sat, 2 * MAX_HTLCS, Side::Holder, Node::AsksFirst);
    FeeRoom { sat: limit_sat.saturating_sub(FeeRoom::SPARE_DUST_SAT) }.most_per_kw(2 * MAX_HTLCS as u16)
}

/// Only a channel without limits of its own needs a cap on its dust.
pub(crate) fn dust_cap_sat(params: &ChannelParams, limits: &Limits) -> Option<u64> {
    let limit_sat = limits.fee_limit_sat(params.funding.value_sat, 0, params.funder(), Node::TakesBack);
    params.limits.is_none().then_some(ChannelLimits::USUAL.dust_sat.min(limit_sat / 2))
}

/// `set` is the limit that the channel has now.
pub(crate) fn cap_dust(
    link: Link,
    set: Option<MaxDustHTLCExposure>,
    cap_sat: u64,
    manager: &impl AChannelManager,
) {
    if !matches!(set, Some(FixedLimitMsat(msat)) if msat <= cap_sat * 1000) {
        limit_dust(link, FixedLimitMsat(cap_sat * 1000), manager);
    }
}

pub(crate) fn limit_dust((peer, id): Link, limit: MaxDustHTLCExposure, manager: &impl AChannelManager) {
    let update =
        ChannelConfigUpdate { max_dust_htlc_exposure_msat: Some(limit), ..ChannelConfigUpdate::default() };
    // It fails only if LDK has closed the channel.
    drop(manager.get_cm().update_partial_channel_config(&peer, &[id], &update));
}

impl Ledger {
    /// The base fee if we fund, and all dust. LDK neither offers nor forwards any beyond a cap.
    pub fn own_fees(&self, step: &Step, limits: &Limits) -> OwnFees {
        let own_sat = |whole: &Commitment, base_sat: u64| {
            let (params, base_sat) = (self.params.as_ref()?, base_sat.min(whole.fee_sat));
            let dust_sat = (whole.fee_sat - base_sat).min(dust_cap_sat(params, limits).unwrap_or(u64::MAX));
            Some(if params.holder_is_funder { base_sat + dust_sat } else { dust_sat })
        };
        let (ours, theirs) =
            (step.holder.as_ref().zip(self.outbox.holder.as_ref()), step.counterparty.as_ref());
        OwnFees {
            holder: ours.and_then(|(ours, shown)| own_sat(&ours.commitment, shown.commitment.fee_sat)),
            counterparty: theirs.and_then(|theirs| own_sat(&theirs.commitment, self.their_base_fee_sat)),
        }
    }
}
