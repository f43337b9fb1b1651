//! The nodes of one cluster share the fee wallet, and none takes more than its part.

use channel::{ChannelName, NodeId};
use quorumwatch_claims::Reserve;
use writer::Operation;

use crate::forwards::{cause, is_short};
use crate::large_coins::world_at;
use crate::shortages::{owing, won};
use crate::world::World;

pub const PARIS: NodeId = NodeId(0x9a);
pub const ROME: NodeId = NodeId(0x9b);
pub const OSLO: NodeId = NodeId(0x9c);

fn with_coins(coins: usize, sat: u64) -> World {
    let mut world = World::insuring_least(&vec![sat; coins]);
    world.set_fees(50, 1);
    world.mine(3);
    world
}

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

    /// Forwards one HTLC after another until it is declined, and returns how many it then has pending. They are parts of
    /// one payment, so that it is the node's part that stops them, and not the incoming channel's.
    fn flood(&self, world: &mut World, first: u32) -> u32 {
        world.act_as(self.incoming.node);
        world.receive(self.incoming, first..first + 1);
        let part = world.htlc(channel::Direction::Offered, first, 100_000, 30);
        let is_declined = |count: &u32| {
            let cause = cause(world.carry(self.onward, &vec![part; *count as usize]));
            assert!(cause.is_none() || is_short(cause), "{cause:?}");
            cause.is_some()
        };
        (1..=150).find(is_declined).unwrap() - 1
    }
}

#[test]
fn a_node_that_floods_leaves_each_other_its_part_of_the_wallet() {
    let mut world = with_coins(24, 50_000);
    let alone = Router::open(&mut world, PARIS).flood(&mut world, 0);

    let mut world = with_coins(24, 50_000);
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

#[test]
fn a_node_whose_own_payments_or_closes_outgrow_the_wallet_stops_only_its_own_forwards() {
    let excesses: [fn(&mut World); 2] = [
        |world| {
            let id = world.open();
            assert_eq!(world.offer(id, 2000..2150), None);
        },
        |world| {
            let crowd = world.open_many(200);
            world.close(&crowd, 6);
        },
    ];
    for excess in excesses {
        let mut world = with_coins(60, 50_000);
        let [rome, paris] = [ROME, PARIS].map(|node| Router::open(&mut world, node));
        excess(&mut world);
        world.wait(3000);
        world.receive(paris.incoming, 0..1);
        assert!(is_short(world.offer(paris.onward, 0..1)));
        world.act_as(ROME);
        world.receive(rome.incoming, 1..2);
        assert_eq!(world.offer(rome.onward, 1..2), None);
    }
}

/// Every node asks for so many forwards at the same instant. Returns how many are promised.
fn promised_at_once(nodes: u64, rounds: u32) -> usize {
    let mut world = with_coins(40, Reserve::COIN_SAT);
    (1..=nodes).for_each(|node| _ = Router::open(&mut world, NodeId(node)));
    world.await_split();
    world.wait(1500);
    let mut tickets = Vec::new();
    for payment in 0..rounds {
        for node in 1..=nodes {
            world.act_as(NodeId(node));
            let htlc = world.htlc(channel::Direction::Offered, payment, 100_000, 30);
            tickets.push(world.submit(Operation::MayForward(vec![htlc])));
        }
    }
    world.deliver(usize::MAX);
    tickets.into_iter().filter(|ticket| world.has_succeeded(*ticket)).count()
}

#[test]
fn many_writers_do_not_promise_the_same_room_at_once() {
    let (alone, together) = (promised_at_once(1, 1000), promised_at_once(40, 25));
    assert!(alone < 1000 && (alone / 3..=alone).contains(&together), "{together} of {alone}");
}

#[test]
fn a_busy_node_among_idle_ones_gets_about_half_of_the_wallet() {
    let pending = [0, 19].map(|idle| {
        let mut world = World::with_small_wallet();
        world.promise_closes(0);
        (1..=idle).for_each(|node| _ = Router::open(&mut world, NodeId(node)));
        let busy = Router::open(&mut world, PARIS);
        world.open_many(100);
        world.wait(1500);
        busy.flood(&mut world, 0)
    });
    assert!(pending[1] > pending[0] / 3, "{pending:?}");
}

#[test]
fn one_nodes_larger_htlcs_leave_another_its_reservation() {
    let mut world = world_at(50, &[Reserve::COIN_SAT; 2]);
    let expiry = world.height() + 40;
    world.act_as(PARIS);
    (0..2).for_each(|_| _ = owing(&mut world, 40, 500_000, expiry - 20));
    world.act_as(ROME);
    let id = owing(&mut world, 3, 100_000, expiry);
    assert_eq!(won(&mut world, id, 100_000, expiry), 3);
}

#[test]
fn one_nodes_closes_leave_another_its_part_of_the_surplus() {
    let mut world = world_at(50, &[40_000; 80]);
    world.act_as(OSLO);
    let expiry = world.height() + 500;
    (0..4).for_each(|_| _ = owing(&mut world, 45, 500_000, expiry));
    world.machines.iter_mut().for_each(|machine| machine.reaches_chain = false);
    let [crowd, few] = [(PARIS, 60, 2), (ROME, 3, 3)].map(|(node, channels, blocks)| {
        world.act_as(node);
        let ids = world.open_many(channels);
        world.close(&ids, blocks);
        ids
    });
    world.machines.iter_mut().for_each(|machine| machine.reaches_chain = true);
    world.wait(8000);
    world.mine(3);
    let [few, crowd] = [few, crowd].map(|ids| ids.into_iter().filter(|id| world.is_closed(*id)).count());
    assert!(few == 3 && (1..60).contains(&crowd), "{few} {crowd}");
}
