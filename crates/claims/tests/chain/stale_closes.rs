//! A cooperative close, as a replica sees it that knows too little.

use std::sync::Arc;

use channel::{ChannelName, Closing};
use counterparty::Peer;
use quorum::{Condition, Seal};
use writer::{Operation, Reply};

use crate::budgets::holding;
use crate::world::World;

fn sign_close(
    world: &mut World,
    channel: ChannelName,
    within_blocks: u32,
    terms: Closing,
) -> bitcoin::Transaction {
    let (state, terms) = (world.state(channel), Arc::new(terms));
    let reply = world.run(Operation::Close { channel, within_blocks, closing: Some(terms.clone()) });
    let Ok(Reply::Frozen { signature: Some(signature), .. }) = reply else { panic!("{reply:?}") };
    state.closing_tx(&terms, &signature).unwrap()
}

#[test]
fn a_replica_that_has_yet_to_look_up_a_confirmed_cooperative_close_does_not_force_it() {
    let mut world = World::new();
    let id = world.open();
    let terms = world.state(id).closing(world.signer().sweep_script());
    let close = sign_close(&mut world, id, 3, terms);
    world.give_to_miner([close]);
    world.mine(8);
    world.machine(0).look_up_error = Some(|| bitcoind::Error::Timeout);
    world.start(0, Condition::Witnessed);
    world.wait(5_000);
    for machine in &world.machines {
        assert!(machine.disk.image.channels[&id].seal.as_ref().unwrap().intent.is_cooperative());
    }
}

/// The peer's output is the only one that reaches our old balance.
#[test]
fn a_replica_that_knows_of_a_cooperative_close_but_not_its_state_blames_no_address() {
    let mut world = World::new();
    let id = channel::NodeId::default().channel(channel::ChannelId(1));
    world.open_with(Peer::named(1, id, world.signer().basepoints(id), false));
    world.update_with(id, 0, 0, holding(2_000_000, &[]));
    let mut old = world.machine(0).disk.image.channels[&id].clone();
    world.update_with(id, 0, 0, holding(1_000_000, &[]));
    let mut terms = world.state(id).closing(world.signer().sweep_script());
    terms.to_counterparty_sat += std::mem::replace(&mut terms.to_holder_sat, 1_000_000) - 1_000_000;
    let close = sign_close(&mut world, id, 6, terms);
    let seal = world.machine(0).disk.image.channels[&id].seal.clone();
    Arc::make_mut(&mut old).seal = seal.map(|seal| Seal { choice: None, ..*seal }.into());
    *world.machine(0).disk.image.channels.slot(id) = old;
    world.connected = vec![1, 2, 3, 4];
    world.start(0, Condition::Witnessed);
    world.give_to_miner([close]);
    world.mine(2);
    world.heal();
    world.mine(2);
    assert_eq!(world.status(0).alarms, [""; 0]);
    assert!(!world.has_alarm("not the sweep address") && !world.has_alarm("matches no known state"));
}
