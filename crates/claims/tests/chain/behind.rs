//! A cluster that is proven to have lost updates publishes no commitment, and claims all else.

use channel::ChannelName;
use quorum::{Condition, Decision, Writer, replicas};

use crate::cheats::revoked;
use crate::world::{Disk, World};

fn backups(world: &World) -> Vec<Disk> {
    world.machines.iter().map(|machine| machine.disk.clone()).collect()
}

/// Moves the channel on, and puts every store back. The node's receipts then show the loss.
fn lose_an_update(world: &mut World, id: ChannelName, backups: Vec<Disk>) {
    world.update(id, 0, 500);
    for (index, disk) in replicas().zip(backups) {
        world.machine(index).disk = disk;
        world.start(index, Condition::Unproven);
    }
    world.wait(1000);
    assert!(world.full_status(0).recovery.setback.is_some());
}

fn accept_the_loss(world: &mut World) {
    let head = quorum::Head::default();
    let body = quorum::Body::Request(quorum::Request::Decide(Decision::AcceptLoss { setback: 1 }));
    let now = world.now;
    let (replica, ..) = world.machine(0).running.as_mut().unwrap();
    replica.receive(now, quorum::Address::Client(0), quorum::Message { id: 0, head, body });
}

#[test]
fn a_cheat_is_punished_while_due_and_frozen_channels_wait_for_the_operator() {
    let mut world = World::new();
    let cheated = revoked(&mut world, 2);
    let [outdated, due, frozen] = [(); 3].map(|()| world.open());
    [outdated, due].into_iter().for_each(|id| world.update(id, 6, 40));
    // It is frozen, and its commitment has yet to go out.
    world.machines.iter_mut().for_each(|machine| machine.is_read_only = true);
    world.close(&[frozen], 6);
    world.wait(500);
    let backups = backups(&world);
    lose_an_update(&mut world, outdated, backups);
    world.machines.iter_mut().for_each(|machine| machine.is_read_only = false);
    world.restart_all();

    let cheat = world.publish(cheated, 1).tx;
    world.mine(3);
    assert!(world.is_punished(&cheat));
    world.mine(60);
    assert_eq!([outdated, due, frozen].map(|id| world.is_closed(id)), [false; 3]);

    accept_the_loss(&mut world);
    world.wait(20_000);
    world.mine(6);
    assert_eq!([outdated, due, frozen].map(|id| world.is_closed(id)), [false, true, true]);
}

/// All five reboot to find HTLCs long overdue, while the node sleeps.
struct Blackout {
    world: World,
    id: ChannelName,
    asleep: Vec<Writer>,
}

impl Blackout {
    fn new(loses_an_update: bool) -> Self {
        let mut world = World::new();
        let id = world.open();
        world.update(id, 6, 40);
        world.wait(500);
        let backups = backups(&world);
        if loses_an_update {
            world.update(id, 0, 0);
        }
        replicas().for_each(|index| world.kill(index));
        world.leap(80);
        let asleep = std::mem::take(&mut world.writers);
        for (index, disk) in replicas().zip(backups) {
            world.machine(index).disk = disk;
            world.start(index, Condition::Unproven);
        }
        Self { world, id, asleep }
    }

    fn wake_the_node(&mut self) {
        self.world.writers.append(&mut self.asleep);
        self.world.wait(1000);
    }
}

#[test]
fn an_overdue_htlc_publishes_no_revoked_commitment_before_the_nodes_late_receipts() {
    let mut blackout = Blackout::new(true);
    blackout.world.wait(1000);
    // Another node's receipts say nothing of this one's channels.
    let now = blackout.world.now;
    for (_, engine, _) in blackout.world.machines.iter_mut().filter_map(|machine| machine.running.as_mut()) {
        engine.notice(now, quorum::Notice::ReceiptsHeld(channel::NodeId(7)));
    }
    blackout.world.wait(24_000);
    blackout.wake_the_node();
    let Blackout { mut world, id, .. } = blackout;
    world.mine(5);
    assert!(world.full_status(0).recovery.setback.is_some());
    assert!(!world.is_sealed_anywhere(id) && world.sent.is_empty());
}

#[test]
fn the_wait_for_the_nodes_receipts_ends_with_them_or_a_block_or_half_a_minute() {
    let endings: [fn(&mut Blackout); 3] =
        [Blackout::wake_the_node, |blackout| blackout.world.mine(1), |blackout| blackout.world.wait(30_000)];
    for end in endings {
        let mut blackout = Blackout::new(false);
        blackout.world.wait(2000);
        assert!(!blackout.world.is_sealed_anywhere(blackout.id));
        end(&mut blackout);
        let funding = blackout.world.funding(blackout.id);
        assert!(blackout.world.chain.mempool_spender(funding).is_some());
    }
}
