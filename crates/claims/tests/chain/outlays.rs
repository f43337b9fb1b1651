//! No channel pays more than its claims can save, whoever closed it and whichever replicas have restarted.

use std::sync::Arc;

use bitcoin::OutPoint;
use channel::Direction::Received;
use channel::{ANCHOR_SAT, ChannelName, Closing};
use quorum::{Condition, Fact, replicas};
use simchain::NodeSettings;
use writer::Operation;

use crate::budgets::{holding, htlc, preimage};
use crate::rival;
use crate::world::World;

const TINY_BALANCE: u64 = 1_000;

/// A cooperative close that the peer never publishes is forced while that is free. Then blocks ask 100 sat/vB.
fn force_late_cooperative_close(world: &mut World) -> ChannelName {
    let channel = world.open();
    let commitment = world.update_with(channel, 0, 0, holding(TINY_BALANCE, &[]));
    let terms = Closing {
        to_holder_sat: TINY_BALANCE,
        to_counterparty_sat: commitment.to_counterparty_sat + 2 * ANCHOR_SAT,
        ..world.state(channel).closing(world.signer().sweep_script())
    };
    world.set_fees(1, 1);
    world.run(Operation::Close { channel, within_blocks: 3, closing: Some(Arc::new(terms)) }).unwrap();
    world.mine(3);
    assert!(!world.sent.is_empty(), "it was not forced");
    world.set_fees(100, 1);
    channel
}

#[test]
fn a_late_cooperative_close_that_is_forced_pays_no_more_than_it_saves() {
    let mut world = World::new();
    force_late_cooperative_close(&mut world);
    world.mine(5);
    world.restart_all();
    world.mine(10);
    assert!(world.fees_and_anchors().0 <= TINY_BALANCE, "{:?}", world.fees_and_anchors());
}

#[test]
fn a_close_of_theirs_that_a_reorg_undoes_pays_no_more_than_it_saves() {
    let mut world = World::new();
    let id = world.open();
    let commitment = world.update_with(id, 0, 0, holding(TINY_BALANCE, &[]));
    world.chain.broadcast(&[rival::commitment(&world, id, &commitment)]).unwrap();
    world.mine(1);
    assert!(world.is_closed(id));
    world.set_fees(100, 1);
    world.chain.reorg(1).unwrap();
    world.mine(15);
    assert!(world.fees_and_anchors().0 <= TINY_BALANCE, "{:?}", world.fees_and_anchors());
}

#[test]
fn an_order_pays_for_a_close_that_the_cluster_had_begun_unasked() {
    let mut world = World::new();
    let id = force_late_cooperative_close(&mut world);
    world.mine(2);
    assert!(!world.is_closed(id));
    world.close(&[id], 6);
    world.mine(2);
    assert!(world.is_closed(id));
}

const HTLC_SAT: u64 = 1_000_000;

/// Blocks pass our transactions over until this height, for a reason that the nodes cannot see. The next takes them.
fn pass_over_until(world: &mut World, height: u32) {
    world.set_fees(1_000_000, 1);
    world.mine(height - world.height());
    world.set_fees(2, 1);
    world.chain.mine();
    world.set_fees(1_000_000, 1);
}

/// What the anchor child and then the HTLC's claim pay at their last bids, if `between` them happens.
fn last_bids(between: impl Fn(&mut World)) -> (u64, u64) {
    let mut world = World::new();
    let blind = NodeSettings { estimate_lag: 1000, block_stats: false, ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, blind));
    let (id, expiry) = (world.open(), world.height() + 26);
    world.update_with(id, 0, 0, holding(10_000, &[htlc(Received, 0, HTLC_SAT, expiry)]));
    world.save_facts(id, vec![Fact::Preimage(preimage(0))]);
    pass_over_until(&mut world, expiry - 10);
    world.wait(1000);
    let child = world.fees_and_anchors().0;
    assert!(child > HTLC_SAT / 5, "the child paid only {child}");
    between(&mut world);
    pass_over_until(&mut world, expiry - 1);

    let close = world.chain.spender(world.funding(id)).unwrap().transaction;
    let vout = close.output.iter().position(|output| output.value.to_sat() == HTLC_SAT).unwrap();
    assert!(world.chain.confirmed_spender(OutPoint::new(close.compute_txid(), vout as u32)).is_some());
    (child, world.fees_and_anchors().0 - child)
}

#[test]
fn a_restart_neither_refills_a_channels_budget_nor_cuts_it() {
    let (child, claim) = last_bids(|_| {});
    assert!(child + claim <= HTLC_SAT * 9 / 10 + 5_000);
    for restarted in [&[0][..], &[2], &[0, 1, 2, 3, 4]] {
        let bids =
            last_bids(|world| restarted.iter().for_each(|index| world.start(*index, Condition::Witnessed)));
        assert!(
            bids.0 == child && bids.1.abs_diff(claim) < claim / 100,
            "{bids:?}, and {claim} with no restart"
        );
    }
}

#[test]
fn a_fee_that_the_nodes_will_not_tell_counts_as_the_most_that_it_can_have_been() {
    let (child, claim) = last_bids(|world| {
        world.machines.iter_mut().for_each(|machine| machine.node.refuses = Some("mined_fee"));
        world.restart_all();
    });
    assert!(claim > HTLC_SAT * 4 / 10 && child + claim <= HTLC_SAT * 9 / 10 + 5_000, "{child} and {claim}");
}

/// What an HTLC's claim bids in its last block in time, if blocks pass it over and all restart after so many.
fn last_bid_with_restart(after: Option<u32>) -> u64 {
    let mut world = World::new();
    let stale = NodeSettings { estimate_lag: 1000, ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, stale));
    let (id, expiry) = (world.open(), world.height() + 20);
    world.update_with(id, 0, 0, holding(10_000, &[htlc(Received, 0, HTLC_SAT, expiry)]));
    world.save_facts(id, vec![Fact::Preimage(preimage(0))]);
    world.mine(3);
    assert!(world.is_closed(id));
    world.set_fees(1_000_000, 1);
    if let Some(blocks) = after {
        world.mine(blocks);
        world.restart_all();
        world.wait(10_000);
    }
    pass_over_until(&mut world, expiry - 4);
    world.fees_and_anchors().0
}

#[test]
fn replicas_that_restart_take_up_a_climb_where_it_was() {
    let undisturbed = last_bid_with_restart(None);
    assert!(undisturbed > HTLC_SAT * 8 / 10, "{undisturbed}");
    for blocks in [3, 5, 7, 9, 11] {
        let bid = last_bid_with_restart(Some(blocks));
        assert!(
            (undisturbed * 9 / 10..=HTLC_SAT * 9 / 10).contains(&bid),
            "{bid} after {blocks}, of {undisturbed}"
        );
    }
}
