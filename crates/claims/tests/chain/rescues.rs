//! One engine on what is left of a cluster's records.

use std::time::Duration;

use channel::Direction::{Offered, Received};
use quorum::Channel;
use quorumwatch_claims::{Records, Rescue, SimulatedNode};
use signer::{Seed, Signer};

use crate::world::World;

/// A replica copies a preimage to the other channels with its hash only after it has saved it.
#[test]
fn a_preimage_that_one_record_holds_claims_the_htlc_of_another() {
    let mut world = World::new();
    let (incoming, onward) = (world.open(), world.open());
    world.mine(2);
    let commitment = world.carry(incoming, &[world.htlc(Received, 1, 50_000, 200)]).unwrap();
    world.carry(onward, &[world.htlc(Offered, 1, 50_000, 150)]).unwrap();
    world.wait(100);
    let record = |world: &World, id| Channel::clone(&world.machines[0].disk.image.channels[&id]);
    let without_preimage = record(&world, incoming);
    world.save_preimages(onward, [1]);
    (0..5).for_each(|index| world.kill(index));
    let close = world.publish_edited(incoming, &commitment);
    world.mine(1);

    let signer = Signer::new(&Seed([7; 32]), 0, world.signer().sweep_script().into());
    let mut records = Records::default();
    [without_preimage, record(&world, onward)].iter().for_each(|record| records.add_stored(&signer, record));
    let (mut rescue, mut reports) = (Rescue::new(signer, records, &[]), Vec::new());
    for tick in 0..300 {
        let (tasks, node) = (
            rescue.tick(Duration::from_millis(10 * tick), reports).tasks,
            SimulatedNode::new(Some(&mut world.chain)),
        );
        reports =
            tasks.into_iter().map(|task| task.run(rescue.signer(), &world.machines[0].disk, &node)).collect();
    }
    world.mine(1);
    let vout = close.output.iter().position(|output| output.value.to_sat() == 50_000).unwrap();
    assert!(
        world.chain.confirmed_spender(bitcoin::OutPoint::new(close.compute_txid(), vout as u32)).is_some()
    );
}
