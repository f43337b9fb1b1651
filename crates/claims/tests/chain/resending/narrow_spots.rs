//! Claims with little room left: in their budget, their coins or their blocks.

use super::*;

#[test]
fn money_at_risk_does_not_climb_from_the_floor_where_no_node_knows_any_rate() {
    let mut world = with_coins(NodeSettings { estimate_percent: 0, block_stats: false, ..OWN_NODE });
    let closed = closed(&mut world, Close::Theirs, Received, &[900_000]);
    world.leap(closed.expiry - 1 - world.height());
    world.set_fees(150, 1);
    world.save_facts(closed.id, vec![Fact::Preimage(preimage(0))]);
    world.wait(1000);
    world.mine(1);
    assert!(is_taken(&world, closed.targets[0].outpoint));
}

/// A blind climb would soon pay so much that no half of the batch could replace it.
#[test]
fn small_htlcs_are_divided_before_their_fee_is_too_high_for_that() {
    let mut world = with_coins(NodeSettings { estimate_percent: 0, block_stats: false, ..OWN_NODE });
    let closed = closed(&mut world, Close::Theirs, Offered, &[20_000, 20_001]);
    let pin = rival::claim(&mut world, &closed.targets[..1], 150_000, 2_200);
    world.chain.plant(Place::Miner, &[pin]).unwrap();
    world.wait(1000);
    world.leap(closed.expiry + 4 - world.height());
    world.mine(5);
    assert!(is_taken(&world, closed.targets[1].outpoint));
}

#[test]
fn a_claim_that_borrows_more_than_its_own_output_can_still_be_announced_again() {
    let mut world = with_coins(OWN_NODE);
    let closed = closed(&mut world, Close::Theirs, Received, &[900_000, 800_000, 700_000]);
    world.save_facts(closed.id, (0..3).map(|n| Fact::Preimage(preimage(n))).collect());
    world.wait(1000);
    let mut txids = BTreeSet::new();
    while world.height() < closed.expiry {
        let txid = waiting(&world, closed.targets[0].outpoint).unwrap();
        assert!(txids.insert(txid), "{} blocks before its expiry", closed.expiry - world.height());
        ignore_us(&mut world);
    }
}

/// Eight coins just pay its bid, until a rise in fees adds less to that than a ninth coin's input would cost.
#[test]
fn a_raise_takes_no_coin_whose_input_would_carry_it_past_its_bid() {
    let mut world = with_coins(OWN_NODE);
    let (id, expiry) = (world.open(), world.height() + 5);
    world.update_with(id, 0, 0, holding(40_000_000, &[htlc(Offered, 0, 4_900_000, expiry)]));
    world.set_fees(20, 1);
    world.mine(7);
    (0..7).for_each(|_| ignore_us(&mut world));
    world.set_fees(25, 1);
    ignore_us(&mut world);
    world.mine(1);
    assert!((1_900_000..2_020_000).contains(&world.fees_and_anchors().0), "{:?}", world.fees_and_anchors());
}

/// The peer's child pays for its commitment, so a node rates ours alone, and a further coin dilutes that rate.
#[test]
fn a_child_that_is_refused_with_a_further_coin_is_announced_without_it() {
    let mut world = with_coins(OWN_NODE);
    let (id, expiry) = (world.open(), world.height() + 5);
    let contents = world.update_with(id, 0, 0, holding(40_000_000, &[htlc(Offered, 0, 4_850_000, expiry)]));
    world.set_fees(20, 1);
    world.mine(6);
    let theirs = rival::commitment(&world, id, &contents);
    let [child, _] = rival::children(&mut world, id, &theirs, 400, 8_000_000);
    world.chain.broadcast(&[theirs, child]).unwrap();
    (0..8).for_each(|_| ignore_us(&mut world));
    let accepted = |world: &World| world.sent.iter().filter(|sent| sent.outcome.is_ok()).count();
    for sat_vb in [40, 70, 100] {
        let before = accepted(&world);
        world.set_fees(sat_vb, 1);
        ignore_us(&mut world);
        assert!(accepted(&world) > before, "{sat_vb}");
    }
    let refused = world.sent.len() - accepted(&world);
    assert!((1..=3).contains(&refused), "offering more does not help, yet {refused} were refused");
    world.mine(1);
    assert!(world.fees_and_anchors().0 < 2_300_000, "{:?}", world.fees_and_anchors());
}

/// The bluff comes between a look at the mempool and the broadcast, and is gone by the next look.
#[test]
fn a_penalty_that_a_passing_bluff_refused_pays_no_more_for_that() {
    let mut refused = 0;
    for steps in 0..30 {
        let mut world = with_coins(OWN_NODE);
        world.set_fees(20, 1);
        let target = closed(&mut world, Close::Revoked, Offered, &[300_000]).targets[0];
        (0..steps).for_each(|_| world.step());
        let bluff = rival::claim(&mut world, &[target], 200_000, 1);
        let plant = |world: &mut World, sent: &bitcoin::Transaction| {
            our_nodes().iter().for_each(|node| world.chain.plant(*node, std::slice::from_ref(sent)).unwrap());
        };
        plant(&mut world, &bluff);
        world.wait(10);
        plant(&mut world, &rival::withdrawal(&bluff, 201_000));
        world.wait(1000);
        if world.sent.iter().any(|sent| sent.outcome.is_err()) {
            refused += 1;
            let entry = world.chain.node(0).mempool_entry(waiting(&world, target.outpoint).unwrap()).unwrap();
            assert!(entry.fees.base.to_sat() * 4 / entry.weight < 45, "{entry:?}");
        }
    }
    assert!(refused > 0);
}

/// The stand-in at the miner pays what the split would with a few children, at too low a rate to confirm.
#[test]
fn a_close_outbids_a_split_and_its_children_that_only_the_miner_holds() {
    let mut world = world_of(OWN_NODE, &[25_000_000]);
    world.wait(1000);
    let coin = Target {
        outpoint: world.sent[0].package[0].input[0].previous_output,
        sat: 25_000_000,
        preimage: None,
    };
    world.set_fees(15, 1);
    let ghost = rival::claim(&mut world, &[coin], 75_000, 130);
    world.chain.plant(Place::Miner, &[ghost]).unwrap();
    let id = world.open();
    world.close(&[id], 6);
    for _ in 0..6 {
        world.wait(8000);
        world.chain.mine();
    }
    assert!(world.is_closed(id));
}

/// A timeout goes out at this rate, which takes most of the HTLC. Fees fall, and the miner drops the claim each time.
/// Returns what it then pays, unless it has confirmed.
fn fee_left_waiting(sat_vb: u32, evictions: usize) -> Option<u64> {
    let mut world = with_coins(OWN_NODE);
    let closed = closed(&mut world, Close::Theirs, Offered, &[60_000]);
    let target = closed.targets[0];
    world.set_fees(sat_vb, 1);
    world.leap(closed.expiry - world.height());
    world.wait(1000);
    world.set_fees(2, 1);
    for _ in 0..evictions {
        knock_out(&mut world, target, 100_000, &[Place::Miner]);
        world.mine(1);
    }
    world.mine(3);
    let node = world.chain.node(0);
    let fee =
        || node.mempool_entry(node.mempool_spender(target.outpoint).unwrap()).unwrap().fees.base.to_sat();
    (!is_taken(&world, target.outpoint)).then(fee)
}

#[test]
fn a_claim_is_announced_again_until_it_pays_nearly_all_that_it_takes() {
    assert_eq!(fee_left_waiting(300, 10), None);
    assert!(fee_left_waiting(380, 10).is_none_or(|fee| fee >= 60_000 * 9 / 10));
}

/// The cheat's block asks 1,000 sat/vB, and the next asks 20.
#[test]
fn one_dear_block_makes_no_cheat_cost_a_hundredth_of_the_channel() {
    let mut world = with_coins(OWN_NODE);
    world.set_fees(1_000, 1);
    let closed = closed(&mut world, Close::Revoked, Offered, &[5_000_000, 4_000_000, 3_000_000, 2_000_000]);
    world.set_fees(20, 1);
    world.wait(1000);
    world.mine(1);
    assert!(closed.targets.iter().all(|target| is_taken(&world, target.outpoint)));
    let (fees, most) = (world.fees_and_anchors().0, world.state(closed.id).params().funding.value_sat / 100);
    assert!(fees < most, "{fees}");
}

/// The pin is there for the first block only. A penalty that began its climb then would bid 48 sat/vB in the third.
#[test]
fn a_blind_penalty_climbs_also_for_a_block_that_a_pin_kept_it_out_of() {
    let mut world = with_coins(NodeSettings { estimate_percent: 0, block_stats: false, ..OWN_NODE });
    world.set_fees(100, 1);
    let target = closed(&mut world, Close::Revoked, Offered, &[5_000_000]).targets[0];
    let pin = rival::claim(&mut world, &[target], 3_000_000, 2_200);
    let everywhere = |world: &mut World, sent: &bitcoin::Transaction| {
        for place in our_nodes().into_iter().chain([Place::Miner]) {
            world.chain.plant(place, std::slice::from_ref(sent)).unwrap();
        }
    };
    everywhere(&mut world, &pin);
    world.wait(2000);
    world.mine(1);
    everywhere(&mut world, &rival::withdrawal(&pin, 3_100_000));
    for _ in 0..2 {
        world.wait(2000);
        world.chain.mine();
    }
    assert!(is_taken(&world, target.outpoint));
}
