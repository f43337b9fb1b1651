//! A short fee wallet costs the node's own payments no round, and still lets no forward pass for one.

use channel::Direction::{Offered, Received};
use channel::{ChannelName, NodeId};
use quorum::{Body, Inquiry, Message, Request};
use writer::Operation;

use crate::forwards::is_short;
use crate::world::World;

/// Own payments have taken all of the wallet's room. Returns a channel that has no HTLC.
fn make_short(world: &mut World) -> ChannelName {
    let (full, onward) = (world.open(), world.open());
    assert_eq!(world.offer(full, 10_000..10_100), None);
    world.wait(3000);
    assert_eq!(world.offer(onward, 20_000..20_001), None);
    world.wait(1000);
    assert!(is_short(world.ask(0..1)));
    onward
}

fn small_world() -> World {
    let mut world = World::with_small_wallet();
    world.set_fees(2, 1);
    world.mine(4);
    world
}

fn asks(message: &Message, which: fn(&Inquiry) -> bool) -> bool {
    matches!(&message.body, Body::Request(Request::Inquire(inquiry)) if which(inquiry))
}

#[test]
fn an_own_payment_is_saved_without_a_question() {
    let mut world = small_world();
    let onward = make_short(&mut world);
    world.drops = |message| asks(message, |inquiry| matches!(inquiry, Inquiry::Incoming(_)));
    assert_eq!(world.offer(onward, 0..1), None);
}

#[test]
fn an_htlc_that_comes_after_the_listing_is_not_forwarded() {
    let mut world = small_world();
    let (incoming, onward) = (world.open(), make_short(&mut world));
    world.receive(incoming, 0..1);
    assert!(is_short(world.offer(onward, 0..1)));
    world.receive(incoming, 0..0);
    world.receive(incoming, 0..0);
    assert_eq!(world.offer(onward, 0..1), None, "once it is resolved, its hash is anyone's");
}

/// They take two pages, and the new writer never touches their channels.
#[test]
fn no_htlc_that_an_earlier_writer_received_is_forwarded() {
    let mut world = small_world();
    for first in [0, 300] {
        let incoming = world.open();
        let htlcs = Vec::from_iter((first..first + 300).map(|one| world.htlc(Received, one, 2_000, 400)));
        world.carry(incoming, &htlcs).unwrap();
    }
    world.new_writer();
    let onward = make_short(&mut world);
    let mut payments = Vec::from_iter(0..600);
    payments.sort_by_key(|one| quorum::prefix(&world.htlc(Offered, *one, 0, 0).payment_hash));
    for payment in [0, 511, 512, 599].map(|place| payments[place]) {
        assert!(is_short(world.offer(onward, payment..payment + 1)), "{payment}");
    }
}

#[test]
fn an_htlc_that_is_on_its_way_when_the_listing_begins_is_not_forwarded() {
    let mut world = small_world();
    let (full, incoming, onward) = (world.open(), world.open(), world.open());
    assert_eq!(world.offer(full, 10_000..10_100), None);
    world.new_writer();
    world.wait(3000);
    world.drops = |message| matches!(&message.body, Body::Request(Request::Update(one, _)) if one.update.channel.id.0 == 2);
    let step = world.step_carrying(incoming, &[world.htlc(Received, 0, 100_000, 40)]);
    let receiving = world.submit(Operation::Update { channel: incoming, step });
    assert_eq!(world.offer(onward, 20_000..20_001), None);
    world.wait(1000);
    assert!(!world.has_succeeded(receiving));
    world.drops = |_| false;
    world.result(receiving).unwrap();
    assert!(is_short(world.offer(onward, 0..1)));
}

/// A step that asks for no signature is saved at its first attempt, so no later one can tell the listing of it.
#[test]
fn nor_is_one_whose_step_goes_out_only_once() {
    let mut world = small_world();
    let (full, incoming, onward) = (world.open(), world.open(), world.open());
    assert_eq!(world.offer(full, 10_000..10_100), None);
    world.new_writer();
    world.wait(3000);
    world.receive(incoming, 0..0);
    world.drops = |message| matches!(&message.body, Body::Request(Request::Update(one, _)) if one.update.channel.id.0 == 2);
    let step = world.step_carrying(incoming, &[world.htlc(Received, 0, 100_000, 40)]);
    let step = channel::Step { counterparty: None, ..step };
    let receiving = world.submit(Operation::Update { channel: incoming, step });
    assert_eq!(world.offer(onward, 20_000..20_001), None);
    world.wait(100);
    assert!(!world.has_succeeded(receiving));
    world.drops = |_| false;
    world.result(receiving).unwrap();
    assert!(is_short(world.offer(onward, 0..1)));
}

#[test]
fn an_htlc_that_an_earlier_writer_left_on_a_minority_is_not_forwarded_once_it_is_repeated() {
    let mut world = small_world();
    let incoming = world.open();
    let step = world.step_carrying(incoming, &[world.htlc(Received, 0, 100_000, 40)]);
    world.connected = vec![3, 4];
    world.submit(Operation::Update { channel: incoming, step: step.clone() });
    world.deliver(usize::MAX);
    world.connected = vec![0, 1, 2];
    world.new_writer();
    let onward = make_short(&mut world);
    world.connected = vec![0, 1, 2, 3, 4];
    world.wait(5000);
    world.run(Operation::Update { channel: incoming, step }).unwrap();
    assert!(is_short(world.offer(onward, 0..1)));
}

/// The listing's majority has one replica that saw it.
#[test]
fn an_htlc_that_two_replicas_missed_is_not_forwarded() {
    let mut world = small_world();
    let incoming = world.open();
    world.connected = vec![2, 3, 4];
    world.receive(incoming, 0..1);
    world.connected = vec![0, 1, 2];
    world.new_writer();
    let onward = make_short(&mut world);
    assert!(is_short(world.offer(onward, 0..1)));
}

#[test]
fn an_htlc_that_came_while_no_listing_was_kept_is_not_forwarded() {
    let mut world = small_world();
    let (incoming, onward) = (world.open(), make_short(&mut world));
    world.wait(61_000);
    world.receive(incoming, 0..1);
    for _ in 0..2 {
        assert!(is_short(world.offer(onward, 0..1)));
        world.wait(1000);
    }
}

#[test]
fn a_forward_does_not_ride_with_own_payments_or_leave_a_closed_channel() {
    let mut world = small_world();
    let (incoming, onward) = (world.open(), make_short(&mut world));
    world.receive(incoming, 2..3);
    assert!(is_short(world.offer(onward, 0..5)));
    world.close(&[incoming], 6);
    world.wait(1000);
    assert_eq!(world.offer(onward, 2..3), Some(policy::Undefended::IncomingClosed));
}

/// Or an earlier writer's step could reach two of them after their page, and be saved without being listed.
#[test]
fn a_replica_lists_nothing_until_it_has_promised_the_writers_epoch() {
    let mut world = small_world();
    world.connected = vec![0, 1, 2];
    world.new_writer();
    world.drops = |message| asks(message, |inquiry| matches!(inquiry, Inquiry::Received { .. }));
    make_short(&mut world);
    world.drops = |message| {
        let Body::Request(request) = &message.body else { return false };
        !matches!(request, Request::Inquire(_) | Request::Ping)
    };
    let promised = |world: &World, at: usize| world.machines[at].disk.image.promises(NodeId::FIRST).promised;
    assert!(promised(&world, 4) < promised(&world, 2));
    world.connected = vec![2, 3, 4];
    world.wait(3000);
    assert_eq!([3, 4].map(|at| promised(&world, at)), [promised(&world, 2); 2]);
}
