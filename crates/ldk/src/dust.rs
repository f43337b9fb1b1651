//! Keeps the dust on each guarded channel within the cluster's fee limit, since LDK cannot take an HTLC back.
//!
//! LDK's usual limit is a multiple of the node's highest fee estimate, which the guard cannot see. So while the
//! HTLCs under way could make more dust than half of what the cluster allows, it fixes the limit at that multiple of
//! the channel's own fee rate, and at no more than that half.

use std::collections::{HashMap, HashSet};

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
/// LDK accepts no higher dust limit.
const MOST_DUST_MSAT: u64 = 546_000;

#[derive(Clone, Copy, PartialEq, borsh::BorshSerialize, borsh::BorshDeserialize)]
struct Cap {
    /// The node's own setting is this multiplier, or else a fixed limit of so many millisatoshis.
    own: u64,
    is_multiplier: bool,
    msat: u64,
}

impl Cap {
    fn own(self) -> MaxDustHTLCExposure {
        if self.is_multiplier { FeeRateMultiplier(self.own) } else { FixedLimitMsat(self.own) }
    }
}

/// The channels on which a fixed limit has stood in for the node's own.
#[derive(Default)]
pub(crate) struct Dust {
    caps: HashMap<LdkChannelId, Cap>,
    in_force: HashSet<LdkChannelId>,
}

impl Dust {
    pub fn read(store: &Store) -> Result<Self, String> {
        let caps = store.read_all(NAMESPACE, |key, bytes| {
            let id = FromHex::from_hex(key).map_err(|_| "its name is not a channel id")?;
            Ok((LdkChannelId::from_bytes(id), borsh::from_slice(bytes).map_err(|cause| cause.to_string())?))
        })?;
        Ok(Self { caps: caps.into_iter().collect(), in_force: HashSet::new() })
    }

    /// `guarded` are all of those that LDK has. No more than `htlcs` can become dust on any of them.
    pub fn cap(
        &mut self,
        guarded: &[&ChannelDetails],
        htlcs: usize,
        limits: &Limits,
        store: &Store,
        manager: &impl AChannelManager,
    ) {
        let mut before = std::mem::take(&mut self.caps);
        self.in_force.clear();
        for channel in guarded {
            let Some(set) = channel.config.map(|config| config.max_dust_htlc_exposure) else { continue };
            let (id, old) = (channel.channel_id, before.remove(&channel.channel_id));
            let most_msat = limits.fee_limit_sat(channel.channel_value_satoshis, 0) * 1000 / 2;
            let rate = channel.feerate_sat_per_1000_weight.unwrap_or(0).max(FEERATE_FLOOR_SATS_PER_KW);
            let own = match old {
                Some(old) if set == FixedLimitMsat(old.msat) => old.own(),
                _ => set,
            };
            let cap = match own {
                FeeRateMultiplier(_) if htlcs as u64 * MOST_DUST_MSAT <= most_msat => None,
                FeeRateMultiplier(own) => Some(Cap {
                    own,
                    is_multiplier: true,
                    msat: own.saturating_mul(rate.into()).min(most_msat),
                }),
                FixedLimitMsat(own) => {
                    (own > most_msat).then_some(Cap { own, is_multiplier: false, msat: most_msat })
                }
            };
            let limit = cap.map_or(own, |cap| FixedLimitMsat(cap.msat));
            // The record stays with a lifted cap, since a manager that is saved later may still have it.
            if let Some(cap) = cap.filter(|cap| Some(*cap) != old) {
                store.write(
                    NAMESPACE,
                    &key(id),
                    borsh::to_vec(&cap).expect("encoding to memory cannot fail"),
                );
            }
            self.caps.extend(cap.or(old).map(|cap| (id, cap)));
            self.in_force.extend(cap.map(|_| id));
            if set != limit {
                set_limit(manager, (channel.counterparty.node_id, id), limit);
            }
        }
        before.into_keys().for_each(|id| store.remove(NAMESPACE, &key(id)));
    }

    /// LDK closes a channel whose peer's new fee passes the same limit, so that is judged by the node's own.
    pub fn lifted_for(&self, link: Link, manager: &impl AChannelManager, take_new_fee: impl FnOnce()) {
        let Some(cap) = self.caps.get(&link.1).filter(|_| self.in_force.contains(&link.1)) else {
            return take_new_fee();
        };
        set_limit(manager, link, cap.own());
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
