//! What each node's closed channels have taken from the fee wallet, until they are pruned. It all comes from their
//! stories, and so from the chain.

use std::collections::BTreeMap;

use channel::NodeId;
use policy::{Draw, max_min_parts};
use quorum::{Confirmed, Spender, Story, TransactionKind};

#[derive(Default)]
pub(crate) struct Charges(BTreeMap<NodeId, u64>);

impl Charges {
    pub fn replace(&mut self, node: NodeId, old: Option<&Story>, new: Option<&Story>) {
        let spent_sat = self.0.entry(node).or_default();
        *spent_sat = *spent_sat - old.map_or(0, paid_by_wallet_sat) + new.map_or(0, paid_by_wallet_sat);
    }

    pub fn of(&self, node: NodeId) -> u64 {
        self.0.get(&node).copied().unwrap_or(0)
    }

    pub fn total_sat(&self) -> u64 {
        self.0.values().sum()
    }

    /// Each node's part of what is left.
    pub fn divide(&self, supply: u64, mut wants: BTreeMap<NodeId, u64>) -> BTreeMap<NodeId, u64> {
        let draw = |(node, wanted): (&NodeId, &u64)| Draw { spent: self.of(*node), wanted: *wanted };
        let draws = Vec::from_iter(wants.iter().map(draw));
        wants.values_mut().zip(max_min_parts(supply, &draws)).for_each(|(wanted, part)| *wanted = part);
        wants
    }
}

fn paid_by_wallet_sat(story: &Story) -> u64 {
    let takes_coins = |one: &&Confirmed| match one.kind {
        TransactionKind::HtlcSuccess | TransactionKind::HtlcTimeout => story.close.by == Spender::Holder,
        kind => kind == TransactionKind::Anchor,
    };
    story.transactions.iter().filter(takes_coins).filter_map(|one| one.fee_sat).sum()
}
