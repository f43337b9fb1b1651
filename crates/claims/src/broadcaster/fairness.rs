//! Keeping one node's claims from taking the coins and the surplus that other nodes' claims need.

use std::collections::BTreeMap;
use std::mem::discriminant;

use bitcoin::{Amount, FeeRate};
use channel::NodeId;

use crate::broadcaster::draws::Need;
use crate::broadcaster::pending::Entry;
use crate::broadcaster::shares::Shares;
use crate::plan::charges::Charges;
use crate::plan::ledger::Ledger;
use crate::resolver::budget::less;
use crate::resolver::reserve::close_cost;
use crate::resolver::wallet::worth_of;

fn node_of(entry: &Entry) -> Option<NodeId> {
    Some(entry.claim.key.channel?.node)
}

fn fee_sat(entry: &Entry) -> u64 {
    entry.bid.and_then(|bid| entry.fee_from_coins(bid)).map_or(0, Amount::to_sat)
}

/// Where the wallet cannot serve all claims of equal need at once, the node that has drawn the least goes next. That is
/// max-min fair wherever the wallet runs out.
pub(super) fn share_among_nodes(
    ranked: &mut [&mut Entry],
    shares: &Shares,
    ledger: &Ledger,
    charges: &Charges,
    height: u32,
) {
    let mut nodes = ranked.iter().filter_map(|entry| node_of(entry));
    if nodes.next().is_none_or(|first| nodes.all(|node| node == first)) {
        return;
    }
    let (mut coins, mut surplus_sat) =
        (shares.coins().len() as u64, ledger.surplus_sat.saturating_sub(ledger.cushion_sat));
    let coin_sat = (shares.worth().to_sat() / coins.max(1)).max(1);
    let coins_of = |entry: &Entry| fee_sat(entry).div_ceil(coin_sat);
    let class = |entry: &Entry| discriminant(&entry.need(height));
    for equals in ranked.chunk_by_mut(|one, next| class(one) == class(next)) {
        let unreserved_sat = |draw: &dyn Fn(&Entry) -> u64| -> u64 {
            equals.iter().map(|entry| draw(entry).saturating_sub(entry.grant.reserved.to_sat())).sum()
        };
        let (fees_sat, held_sat) =
            (unreserved_sat(&fee_sat), unreserved_sat(&|entry| coins_of(entry) * coin_sat));
        let coins_wanted = equals.iter().map(|entry| coins_of(entry)).sum();
        if fees_sat > surplus_sat {
            take_turns(equals, charges);
        } else if coins_wanted > coins || held_sat > surplus_sat {
            // A coin comes back as change, so earlier fees take nothing from the others.
            take_turns(equals, &Charges::default());
        }
        (coins, surplus_sat) = (coins.saturating_sub(coins_wanted), surplus_sat.saturating_sub(fees_sat));
    }
}

fn take_turns(entries: &mut [&mut Entry], charges: &Charges) {
    let mut drawn_sat = BTreeMap::new();
    let turns = BTreeMap::from_iter(entries.iter().filter_map(|entry| {
        let drawn_sat = drawn_sat.entry(node_of(entry)?).or_insert_with_key(|node| charges.of(*node));
        *drawn_sat += fee_sat(entry);
        Some((entry.claim.key, *drawn_sat))
    }));
    entries.sort_by_cached_key(|entry| turns.get(&entry.claim.key));
}

/// The ledger goes by blocks, so it also reserves what a stuck claim has offered out of an earlier surplus. That comes out
/// of the reservations of the same node's least urgent claims, or they would leave the other nodes only the stuck coins.
pub(super) fn charge_overdrafts(ranked: &mut [&mut Entry], ledger: &Ledger, height: u32, rate: FeeRate) {
    let parts_sat: u64 = ledger.parts_sat.values().sum();
    let mut taken = BTreeMap::<NodeId, Amount>::new();
    for (entry, node) in ranked.iter().filter_map(|entry| Some((entry, node_of(entry)?))) {
        // Its change is out of reach too, unless any close could replace it.
        let is_locked = entry.need(height) == Need::PricedOut && entry.fee_out(rate) > close_cost(rate);
        let locked = if is_locked { worth_of(&entry.coins, rate) } else { Amount::ZERO };
        *taken.entry(node).or_default() += entry.grant.most.max(locked);
    }
    for (node, taken) in taken {
        let others_sat = parts_sat - ledger.parts_sat.get(&node).unwrap_or(&0);
        if others_sat == 0 {
            continue;
        }
        let mut overdraft =
            less(taken, Amount::from_sat(ledger.reserved_sat + ledger.surplus_sat - others_sat));
        for entry in ranked.iter_mut().rev().filter(|entry| node_of(entry) == Some(node)) {
            let cut = less(entry.grant.most, entry.fee_out(rate)).min(overdraft);
            (entry.grant.most, overdraft) = (entry.grant.most - cut, overdraft - cut);
            entry.grant.reserved = entry.grant.reserved.min(entry.grant.most);
        }
    }
}
