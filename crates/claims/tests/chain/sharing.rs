//! The nodes of one cluster share the fee wallet and their preimages, and none takes or learns more than its own.

use channel::Direction::{Offered, Received};
use channel::{ChannelName, NodeId};
use quorum::Event;
use quorumwatch_claims::Reserve;
use simchain::Chain;

use crate::forwards::is_short;
use crate::mempool::{Close, closed, is_saved_everywhere};
use crate::rival;
use crate::world::World;
use crate::world::payments::preimage;

const PARIS: NodeId = NodeId(0x9a);
const ROME: NodeId = NodeId(0x9b);
const OSLO: NodeId = NodeId(0x9c);

/// A node with a channel in and a channel out.
struct Router {
    incoming: ChannelName,
    onward: ChannelName,
}

impl Router {
    fn open(world: &mut World, node: NodeId) -> Self {
        world.act_as(node);
        Self { incoming: world.open(), onward: world.open() }
    }

    /// Forwards one payment after another until it is declined, and returns how many it then has pending.
    fn flood(&self, world: &mut World, first: u32) -> u32 {
        world.act_as(self.incoming.node);
        world.receive(self.incoming, first..first + 150);
        let is_declined = |count: &u32| {
            let cause = world.offer(self.onward, first..first + count * 5);
            assert!(cause.is_none() || is_short(cause), "{cause:?}");
            cause.is_some()
        };
        ((1..=30).find(is_declined).unwrap() - 1) * 5
    }
}

#[test]
fn a_node_that_floods_leaves_each_other_its_part_of_the_wallet() {
    let mut world = World::with_small_wallet();
    let alone = Router::open(&mut world, PARIS).flood(&mut world, 0);

    let mut world = World::with_small_wallet();
    let [paris, rome] = [PARIS, ROME].map(|node| Router::open(&mut world, node));
    world.wait(1500);
    let (first, second) = (paris.flood(&mut world, 0), rome.flood(&mut world, 1000));
    assert!(first > alone / 2 && second >= alone / 8 && first + second <= alone, "{first} {second} {alone}");
}

#[test]
fn a_node_that_opens_its_first_channels_after_a_flood_can_forward() {
    let mut world = World::with_small_wallet();
    Router::open(&mut world, PARIS).flood(&mut world, 0);
    assert!(Router::open(&mut world, ROME).flood(&mut world, 1000) > 0);
}

#[test]
fn a_mass_close_of_one_node_leaves_another_its_fee_coins() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 40]);
    world.set_fees(50, 10);
    world.act_as(PARIS);
    let crowd = world.open_many(200);
    world.close(&crowd, 2);
    world.wait(2000);
    world.act_as(ROME);
    let few = world.open_many(5);
    world.close(&few, 6);
    world.wait(8000);
    world.chain.mine();
    assert!(few.iter().all(|id| world.is_closed(*id)));
    assert!(crowd.iter().filter(|id| world.is_closed(**id)).count() >= 30);
}

fn holds_no_preimage(world: &World, id: ChannelName) -> bool {
    is_saved_everywhere(world, id, 0)
}

#[test]
fn a_preimage_that_one_node_saves_defends_the_htlc_of_another() {
    let mut world = World::new();
    let [paris, rome, oslo] = [(PARIS, 0), (ROME, 0), (OSLO, 1)].map(|(node, payment)| {
        world.act_as(node);
        let id = world.open();
        world.carry(id, &[world.htlc(Received, payment, 2_000_000, 40)]).unwrap();
        id
    });
    world.act_as(PARIS);
    world.save_preimages(paris, [0]);
    world.mine(30);
    let close = world.chain.spender(world.funding(rome)).unwrap().transaction;
    let vout = close.output.iter().position(|output| output.value.to_sat() == 2_000_000).unwrap() as u32;
    let claim = world.chain.spender(bitcoin::OutPoint::new(close.compute_txid(), vout)).unwrap();
    assert!(
        claim.block.is_some() && claim.transaction.input[0].witness.iter().any(|item| item == preimage(0).0)
    );
    assert!(holds_no_preimage(&world, oslo) && !world.is_closed(oslo));
    assert!(!world.told.iter().any(|(node, event)| *node == OSLO && matches!(event, Event::Preimage { .. })));
}

#[test]
fn a_preimage_in_the_mempool_reaches_only_the_nodes_that_have_its_hash() {
    let mut world = World::on(Chain::without_script_checks(), &[Reserve::COIN_SAT; 60]);
    let [rome, oslo] = [(ROME, 0), (OSLO, 1)].map(|(node, number)| {
        world.act_as(node);
        let id = world.open();
        world.carry(id, &[crate::budgets::htlc(Received, number, 2_000_000, world.height() + 90)]).unwrap();
        id
    });
    world.act_as(PARIS);
    let closed = closed(&mut world, Close::Ours, Offered, &[2_000_000]);
    let theirs = rival::claim(&mut world, &closed.targets, 1_000, 1);
    world.chain.broadcast(&[theirs]).unwrap();
    world.wait(2000);
    assert!(is_saved_everywhere(&world, rome, 1) && holds_no_preimage(&world, oslo));
    let told = world.told.iter().filter(|(_, event)| matches!(event, Event::Preimage { .. }));
    assert_eq!(Vec::from_iter(told.map(|(node, _)| *node)), [PARIS]);
}
