//! Offers with no incoming HTLC of their hash. They have passed no admission and lose nothing by waiting, so they may
//! spend only what the other HTLCs are not insured with.

use channel::{ChannelName, NodeId};
use policy::Prices;
use quorum::HashPrefix;
use rustc_hash::FxHashSet;

use crate::plan::exposure::{Exposure, Rates};
use crate::plan::obligations::{Obligation, Obligations, Title};

/// A forward from a channel that the cluster does not guard passes for one.
#[derive(Default)]
pub(crate) struct OwnPayments {
    hashes: FxHashSet<(NodeId, HashPrefix)>,
    /// What they add to the reservations, if the wallet has enough.
    pub reserved_sat: u64,
    /// What wins the other HTLCs at this rate, and the part of that for those which are not distant.
    pub insured: Prices,
    pub others_sat: u64,
    pub near_others_sat: u64,
}

impl OwnPayments {
    /// `on_chain` are the HTLCs received on closed channels, which may be no obligations any more.
    pub fn find(exposure: &Exposure, on_chain: impl Iterator<Item = (NodeId, HashPrefix)>) -> Self {
        let hashes = |is_offered: bool| {
            exposure.channels().flat_map(move |(id, channel)| {
                let htlcs = channel.htlcs.iter().filter(move |it| (it.title == Title::Offered) == is_offered);
                htlcs.map(move |htlc| (id.node, htlc.hash))
            })
        };
        let mut own = Self { hashes: hashes(true).collect(), ..Self::default() };
        hashes(false).chain(on_chain).for_each(|received| _ = own.hashes.remove(&received));
        if own.hashes.is_empty() {
            return own;
        }
        // With more, the others could take what a forward that passes for an own payment was admitted with.
        let rates = Rates { insured: exposure.rates().surely_insured, ..exposure.rates() };
        let others = |(id, channel): (ChannelName, &Obligations)| {
            let htlcs = Vec::from_iter(channel.htlcs.iter().filter(|it| !own.contains(id.node, it)).copied());
            (id.node, Obligations { close: channel.close, htlcs })
        };
        let (others_sat, reserved_sat) = Exposure::needs_sat(exposure.channels().map(others), rates);
        let (near_others_sat, _) = Exposure::needs_sat(exposure.near().map(others), rates);
        let all_sat: u64 = exposure.nodes().values().map(|node| node.wanted_sat(rates)).sum();
        let reserved_sat = all_sat.saturating_sub(reserved_sat);
        Self { reserved_sat, insured: rates.insured, others_sat, near_others_sat, ..own }
    }

    pub fn contains(&self, node: NodeId, htlc: &Obligation) -> bool {
        htlc.title == Title::Offered && self.hashes.contains(&(node, htlc.hash))
    }
}
