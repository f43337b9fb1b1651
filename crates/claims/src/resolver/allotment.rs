//! How the nodes of one cluster share the fee wallet.
//!
//! A forward cannot be taken back, so a node's part is set aside before it needs it: half of the wallet is divided
//! equally, and the other half goes to whoever uses it first. The parts add up to the wallet, so all nodes can fill
//! theirs at once. A lone node has all of it.

use std::collections::BTreeMap;

use channel::NodeId;

/// What one node asks of the wallet.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Demand {
    /// What the wallet should hold for the HTLCs and claims that it has.
    pub wanted_sat: u64,
    pub open_channels: u64,
}

/// What each of so many nodes can count on, whatever the others do.
pub(crate) fn guaranteed_sat(held_sat: u64, nodes: usize) -> u64 {
    if nodes <= 1 { held_sat } else { held_sat / (2 * nodes as u64) }
}

/// How much of the wallet each node may count on until the next measure. What nobody uses is offered in proportion to
/// channels, so that a large node among many small ones has room for its rate of forwards.
pub(crate) fn allot(held_sat: u64, demands: &BTreeMap<NodeId, Demand>) -> BTreeMap<NodeId, u64> {
    let guaranteed = guaranteed_sat(held_sat, demands.len());
    let taken = |demand: &Demand| demand.wanted_sat.max(guaranteed);
    let all_taken: u64 = demands.values().map(taken).sum();
    let channels: u64 = demands.values().map(|demand| demand.open_channels).sum();
    let part = |demand: &Demand| {
        let spare = u128::from(held_sat.saturating_sub(all_taken)) * u128::from(demand.open_channels);
        let offered = taken(demand) + spare.checked_div(channels.into()).unwrap_or(0) as u64;
        offered.min(held_sat.saturating_sub(all_taken - taken(demand))).max(guaranteed)
    };
    demands.iter().map(|(node, demand)| (*node, part(demand))).collect()
}

/// For each draw on the wallet, in order of urgency: whether its node has had its share of `supply` by then. Those
/// that need less than an equal share get all that they need, and the others divide the rest equally.
pub(crate) fn past_their_share(draws: &[(NodeId, u64)], mut supply: u64) -> Vec<bool> {
    let mut drawn: BTreeMap<NodeId, u64> = BTreeMap::new();
    draws.iter().for_each(|(node, sat)| *drawn.entry(*node).or_default() += sat);
    let mut totals = Vec::from_iter(drawn.values_mut().map(std::mem::take));
    totals.sort_unstable_by_key(|total| std::cmp::Reverse(*total));
    while let Some(&least) = totals.last().filter(|least| **least <= supply / totals.len() as u64) {
        supply -= least;
        totals.pop();
    }
    let share = supply.checked_div(totals.len() as u64).unwrap_or(u64::MAX);
    let is_past = |(node, sat): &(NodeId, u64)| {
        let so_far = drawn.entry(*node).or_default();
        std::mem::replace(so_far, *so_far + sat) >= share
    };
    draws.iter().map(is_past).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parts(held_sat: u64, demands: &[(u64, u64)]) -> Vec<u64> {
        let demand = |&(wanted_sat, open_channels)| Demand { wanted_sat, open_channels };
        allot(held_sat, &(0..).map(NodeId).zip(demands.iter().map(demand)).collect()).into_values().collect()
    }

    #[test]
    fn a_lone_node_has_the_whole_wallet() {
        assert_eq!(
            [parts(1000, &[(0, 0)]), parts(1000, &[(700, 5)]), parts(1000, &[(9000, 5)])],
            [[1000]; 3]
        );
    }

    #[test]
    fn the_parts_add_up_to_the_wallet_and_none_is_under_its_guarantee() {
        assert_eq!(parts(1000, &[(0, 1), (0, 1)]), [500, 500]);
        assert_eq!(parts(1000, &[(0, 9), (0, 1)]), [700, 300]);
        assert_eq!(parts(1000, &[(650, 1), (0, 1)]), [700, 300]);
        assert_eq!(parts(1000, &[(5000, 1), (0, 1)]), [750, 250]);
    }

    #[test]
    fn only_a_node_that_draws_more_than_the_others_leave_passes_its_share() {
        let (flood, modest) = ((NodeId(1), 30), (NodeId(2), 20));
        let draws = [flood, flood, flood, flood, modest, modest];
        assert_eq!(past_their_share(&draws, 100), [false, false, true, true, false, false]);
        assert_eq!(past_their_share(&draws, 160), [false; 6]);
    }
}
