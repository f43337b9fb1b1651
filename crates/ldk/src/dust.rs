//! Keeps the dust on each guarded channel within the cluster's fee limit, since LDK cannot take an HTLC back.
//!
//! LDK's usual limit is a multiple of the node's highest fee estimate, which the guard cannot see. So it fixes the
//! limit at that multiple of the channel's own fee rate, and at no more than half of what the cluster allows.

use std::collections::HashMap;

use bitcoin::hex::{DisplayHex, FromHex};
use channel::Limits;
use lightning::{
    chain::chaininterface::FEERATE_FLOOR_SATS_PER_KW,
    ln::{channel_state::ChannelDetails, channelmanager::AChannelManager},
    util::config::{
        ChannelConfigUpdate,
        MaxDustHTLCExposure::{self, FeeRateMultiplier, FixedLimitMsat},
    },
};

use crate::{bursts::Link, convert::LdkChannelId, node_store::Store};

/// By LDK's channel id, so that a later start knows what the node had chosen.
const NAMESPACE: &str = "quorumwatch_dust";

#[derive(Clone, Copy, PartialEq, borsh::BorshSerialize, borsh::BorshDeserialize)]
struct Cap {
    multiplier: u64,
    msat: u64,
}

/// The channels on which a fixed limit stands in for the node's multiplier.
#[derive(Default)]
pub(crate) struct Dust(HashMap<LdkChannelId, Cap>);

impl Dust {
    pub fn read(store: &Store) -> Result<Self, String> {
        let caps = store.read_all(NAMESPACE, |key, bytes| {
            let id = FromHex::from_hex(key).map_err(|_| "its name is not a channel id")?;
            Ok((LdkChannelId::from_bytes(id), borsh::from_slice(bytes).map_err(|cause| cause.to_string())?))
        })?;
        Ok(Self(caps.into_iter().collect()))
    }

    /// `guarded` are all of those that LDK has.
    pub fn cap(
        &mut self,
        guarded: &[&ChannelDetails],
        limits: &Limits,
        store: &Store,
        manager: &impl AChannelManager,
    ) {
        let mut before = std::mem::take(&mut self.0);
        for channel in guarded {
            let Some(set) = channel.config.map(|config| config.max_dust_htlc_exposure) else { continue };
            let (id, old) = (channel.channel_id, before.remove(&channel.channel_id));
            let most_msat = limits.fee_limit_sat(channel.channel_value_satoshis, 0) * 1000 / 2;
            let rate = channel.feerate_sat_per_1000_weight.unwrap_or(0).max(FEERATE_FLOOR_SATS_PER_KW);
            let capped = |multiplier: u64| Cap {
                multiplier,
                msat: multiplier.saturating_mul(rate.into()).min(most_msat),
            };
            let (cap, msat) = match (set, old) {
                (FeeRateMultiplier(multiplier), _) => (Some(capped(multiplier)), capped(multiplier).msat),
                (FixedLimitMsat(msat), Some(old)) if msat == old.msat => {
                    (Some(capped(old.multiplier)), capped(old.multiplier).msat)
                }
                (FixedLimitMsat(msat), _) => (None, msat.min(most_msat)),
            };
            match cap {
                _ if cap == old => {}
                Some(cap) => store.write(
                    NAMESPACE,
                    &key(id),
                    borsh::to_vec(&cap).expect("encoding to memory cannot fail"),
                ),
                None => store.remove(NAMESPACE, &key(id)),
            }
            self.0.extend(cap.map(|cap| (id, cap)));
            if set != FixedLimitMsat(msat) {
                set_limit(manager, (channel.counterparty.node_id, id), FixedLimitMsat(msat));
            }
        }
        before.into_keys().for_each(|id| store.remove(NAMESPACE, &key(id)));
    }

    /// LDK closes a channel whose peer's new fee passes the same limit, so that is judged by the node's own.
    pub fn lifted_for(&self, link: Link, manager: &impl AChannelManager, take_new_fee: impl FnOnce()) {
        let Some(cap) = self.0.get(&link.1) else { return take_new_fee() };
        set_limit(manager, link, FeeRateMultiplier(cap.multiplier));
        take_new_fee();
        set_limit(manager, link, FixedLimitMsat(cap.msat));
    }
}

fn key(id: LdkChannelId) -> String {
    id.0.to_lower_hex_string()
}

/// It fails only if LDK has no such channel.
fn set_limit(manager: &impl AChannelManager, (peer, id): Link, limit: MaxDustHTLCExposure) {
    let update =
        ChannelConfigUpdate { max_dust_htlc_exposure_msat: Some(limit), ..ChannelConfigUpdate::default() };
    drop(manager.get_cm().update_partial_channel_config(&peer, &[id], &update));
}
