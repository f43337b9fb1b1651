//! Dividing the watcher's measure of the fee wallet among the nodes, whose writers admit forwards by it.

use std::collections::BTreeSet;

use channel::NodeId;
use policy::{Demand, allot, guaranteed_sat};
use quorum::{Cover, WalletMeasure};
use rustc_hash::FxHashMap;

use crate::health::census::Census;

pub(crate) struct Covers {
    by_node: FxHashMap<NodeId, Cover>,
    /// For the nodes that had no channel when the wallet was measured.
    newcomer: Cover,
}

impl Covers {
    pub fn divide(
        WalletMeasure { common, needs, slots }: WalletMeasure,
        census: &Census,
        live_nodes: usize,
    ) -> Self {
        let room_sat = common.held_sat.saturating_sub(common.wanted_sat(0));
        let with_part = |part_sat| Cover { held_sat: common.held_sat - room_sat + part_sat, ..common };
        let with_channels = census.by_node.iter().filter(|(_, counts)| counts.open > 0).map(|(node, _)| node);
        let nodes = BTreeSet::from_iter(with_channels.chain(needs.keys()).copied());
        let need = |node: &NodeId| needs.get(node).copied().unwrap_or_default();
        let demands =
            Vec::from_iter(nodes.iter().map(|node| Demand {
                wanted_sat: need(node).total_sat(),
                open_channels: census.of(*node).open,
            }));
        let cover = |(node, part_sat): (&NodeId, u64)| {
            let (needed_sat, htlcs_sat) = (common.needed_sat + need(node).total_sat(), need(node).htlcs_sat);
            let slots = slots.get(node).copied().unwrap_or(common.slots);
            (*node, Cover { needed_sat, htlcs_sat, slots, ..with_part(part_sat) })
        };
        Self {
            by_node: nodes.iter().zip(allot(room_sat, &demands)).map(cover).collect(),
            newcomer: with_part(guaranteed_sat(room_sat, live_nodes)),
        }
    }

    pub fn of(&self, node: NodeId) -> Cover {
        self.by_node.get(&node).copied().unwrap_or(self.newcomer)
    }
}
