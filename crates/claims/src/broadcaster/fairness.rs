//! Keeping one node's claims from taking the coins and the surplus that other nodes' claims need.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use bitcoin::Amount;
use channel::NodeId;

use crate::broadcaster::pending::Entry;
use crate::broadcaster::shares::Shares;
use crate::plan::charges::Charges;
use crate::plan::ledger::Ledger;
use crate::resolver::budget::less;
use crate::resolver::claim::Key;

/// Among claims of equal need, moves those that pass their node's share to the end.
pub(super) fn share_among_nodes(
    ranked: &mut [&mut Entry],
    shares: &Shares,
    ledger: &Ledger,
    charges: &Charges,
    height: u32,
) {
    let mut nodes = ranked.iter().filter_map(|entry| Some(entry.claim.key.channel?.node));
    if nodes.next().is_none_or(|first| nodes.all(|node| node == first)) {
        return;
    }
    let (mut coins, mut surplus_sat) =
        (shares.coins(), ledger.surplus_sat.saturating_sub(ledger.cushion_sat));
    let coin_sat = (shares.worth().to_sat() / coins.max(1)).max(1);
    let class = |entry: &Entry| discriminant(&entry.need(height));
    for equals in ranked.chunk_by_mut(|one, next| class(one) == class(next)) {
        let fees = Draws::of(equals, |entry, fee| less(fee, entry.grant.reserved).to_sat());
        // A bid rises towards its deadline, and holds a whole coin.
        let with_margins = fees.by_node.iter().map(|(node, sat)| (*node, 2 * sat + coin_sat)).collect();
        let parts = charges.divide(surplus_sat, with_margins);
        let margins_sat = parts.iter().map(|(node, part)| part.saturating_sub(fees.by_node[node])).sum();
        let too_dear = fees.excess(&parts, &mut surplus_sat);

        // A coin comes back as change, so none counts as spent.
        let counts = Draws::of(equals, |_, fee| fee.to_sat().div_ceil(coin_sat));
        let too_many = counts.excess(&Charges::default().divide(coins, counts.by_node.clone()), &mut coins);

        for entry in equals.iter_mut().filter(|entry| too_dear.contains(&entry.claim.key)) {
            entry.grant.for_other_nodes = Amount::from_sat(margins_sat);
        }
        equals.sort_by_cached_key(|entry| {
            too_dear.contains(&entry.claim.key) || too_many.contains(&entry.claim.key)
        });
    }
}

struct Draws {
    by_node: BTreeMap<NodeId, u64>,
    /// Each claim, with what its node has drawn once that is paid.
    so_far: Vec<(Key, NodeId, u64)>,
}

impl Draws {
    fn of(entries: &[&mut Entry], draw: impl Fn(&Entry, Amount) -> u64) -> Self {
        let mut by_node = BTreeMap::new();
        let so_far = Vec::from_iter(entries.iter().filter_map(|entry| {
            let (node, drawn) =
                (entry.claim.key.channel?.node, draw(entry, entry.fee_from_coins(entry.bid?)?));
            (drawn > 0).then(|| {
                (entry.claim.key, node, *by_node.entry(node).and_modify(|sum| *sum += drawn).or_insert(drawn))
            })
        }));
        Self { by_node, so_far }
    }

    /// The claims that pass their node's part. Also takes all from the supply.
    fn excess(&self, parts: &BTreeMap<NodeId, u64>, supply: &mut u64) -> BTreeSet<Key> {
        *supply = supply.saturating_sub(self.by_node.values().sum());
        self.so_far.iter().filter(|(_, node, sum)| *sum > parts[node]).map(|(key, ..)| *key).collect()
    }
}
