//! An offered HTLC is due by the `cltv_expiry_delta` that its node had when it was saved.

use bitcoin::OutPoint;
use channel::Direction::Offered;
use quorum::Condition;
use simchain::{NodeSettings, Place};

use crate::budgets::{holding, htlc, preimage};
use crate::mempool::is_taken;
use crate::rates::world_of;
use crate::rival::{self, Target};
use crate::world::World;

/// Two HTLCs are saved under these deltas, with `meanwhile` between them and `afterwards` before the peer closes. The
/// miner has a pin of 30% on the first or the second. Returns how long after its expiry that one is ours.
fn blocks_past_a_pin(deltas: [u16; 2], pinned: usize, [meanwhile, afterwards]: [fn(&mut World); 2]) -> u32 {
    let mut world = world_of(NodeSettings { relay_ms: 100, ..NodeSettings::default() });
    let (id, expiry) = (world.open(), world.height() + 30);
    let htlcs = [htlc(Offered, 0, 1_000_000, expiry), htlc(Offered, 1, 1_000_001, expiry)];
    world.state_delta(deltas[0]);
    world.update_with(id, 0, 0, holding(0, &htlcs[..1]));
    meanwhile(&mut world);
    world.state_delta(deltas[1]);
    world.update_with(id, 0, 0, holding(0, &htlcs));
    let last = world.update_with(id, 0, 0, holding(0, &htlcs[pinned..=pinned]));
    afterwards(&mut world);

    let close = world.publish_edited(id, &last);
    world.mine(1);
    world.set_fees(4, 1);
    let sat = htlcs[pinned].amount_sat();
    let vout = close.output.iter().position(|output| output.value.to_sat() == sat).unwrap();
    let outpoint = OutPoint::new(close.compute_txid(), vout as u32);
    let target = Target { outpoint, sat, preimage: Some(preimage(pinned)) };
    let pin = rival::claim(&mut world, &[target], 300_000, 2_200);
    world.chain.plant(Place::Miner, &[pin]).unwrap();
    world.leap(expiry - world.height());
    while !is_taken(&world, outpoint) && world.height() < expiry + 80 {
        world.mine(1);
    }
    world.height() - expiry
}

/// The bid passes 30% one block before it is whole.
fn assert_each_keeps_its_delta(faults: [fn(&mut World); 2]) {
    for deltas in [[36, 72], [72, 40]] {
        let taken = [0, 1].map(|pinned| blocks_past_a_pin(deltas, pinned, faults));
        assert_eq!(taken, deltas.map(|delta| u32::from(delta) - 19));
    }
}

#[test]
fn an_htlc_keeps_its_delta_under_a_new_writer_and_through_a_restart() {
    assert_each_keeps_its_delta([|world| _ = world.new_writer(), World::restart_all]);
}

#[test]
fn replicas_that_copy_an_htlc_copy_its_delta() {
    assert_each_keeps_its_delta([
        |world| (0..2).for_each(|replica| world.kill(replica)),
        |world| {
            (0..2).for_each(|replica| world.start(replica, Condition::Witnessed));
            (2..5).for_each(|replica| world.machine(replica).reaches_chain = false);
            world.wait(3_000);
        },
    ]);
}
