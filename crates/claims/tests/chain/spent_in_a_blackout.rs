//! A channel that its peer has closed during a blackout, on current stores and on whole images.

use channel::Direction::{Offered, Received};
use channel::{ChannelName, Revocation};
use quorum::{Ballot, Change, Condition, Intent, Seal, Verdict, replicas};
use writer::{Error, Operation, Reply};

use crate::behind::{PROOF_WAIT_MS, backups, start_on};
use crate::refunds::{forwarding, on_chain, told};
use crate::world::{Disk, World};

const SAT: u64 = 100_000;

/// The peer closes at that commitment while all five machines are down, and they start on these disks.
fn close_in_a_blackout(world: &mut World, id: ChannelName, number: u64, disks: Vec<Disk>) {
    replicas().for_each(|replica| world.kill(replica));
    world.publish(id, number);
    world.mine(8);
    start_on(world, disks);
    world.wait(7000);
}

/// The close lacks our HTLCs. Returns another channel too, and how many those are.
fn closed_in_a_blackout(world: &mut World) -> ([ChannelName; 2], usize) {
    let ((id, offered), other) = (forwarding(world), world.open());
    world.wait(100);
    close_in_a_blackout(world, id, 0, backups(world));
    ([id, other], offered.len())
}

fn is_frozen(world: &World, id: ChannelName) -> bool {
    world.machines.iter().all(|machine| machine.disk.image.channels[&id].frozen().is_some())
}

/// Blocks that leave the peer's close out.
fn mine_empty_blocks(world: &mut World) {
    for _ in 0..12 {
        world.chain.reorg(0).unwrap();
        world.wait(1000);
    }
}

fn has_sent_ours(world: &World, id: ChannelName) -> bool {
    world.sent.iter().any(|sent| sent.package[0].input[0].previous_output == world.funding(id))
}

/// The peer's close leaves the chain, and no Bitcoin node of ours has it any more.
fn undo_close(world: &mut World) {
    replicas().for_each(|replica| world.chain.set_node(replica, simchain::NodeSettings::default()));
    world.chain.reorg(8).unwrap();
    world.set_fees(50, 50);
}

/// Moves the channel on and has the node forget that. Returns the real disks, and the secret that the peer can show.
fn go_on(world: &mut World, id: ChannelName) -> (Vec<Disk>, Revocation) {
    let step = world.step_carrying(id, &[world.htlc(Offered, 1, SAT, 400)]);
    let (number, secret) = world.save(id, step).unwrap().secret.unwrap();
    world.wait(100);
    world.new_writer();
    world.wait(500);
    (backups(world), Revocation { number, secret })
}

fn prove_and_bring_back(
    world: &mut World,
    channel: ChannelName,
    (real, revocation): (Vec<Disk>, Revocation),
) {
    let verdict = world.run(Operation::CheckSecret { channel, revocation });
    assert!(matches!(verdict, Ok(Reply::Verdict(Verdict::Behind))));
    world.wait(1000);
    bring_back(world, real);
    assert!(world.full_status(0).recovery.behind.is_some());
}

/// One at a time, so that they meet what the images have done.
fn bring_back(world: &mut World, real: Vec<Disk>) {
    for (replica, disk) in replicas().zip(real) {
        world.machine(replica).disk = disk;
        world.start(replica, Condition::Unproven);
        world.overrule(replica);
        world.wait(1800);
    }
    world.wait(PROOF_WAIT_MS + 20_000);
}

#[test]
fn a_channel_that_has_closed_takes_no_step_during_the_wait_for_a_proof() {
    let mut world = World::new();
    let ([id, other], _) = closed_in_a_blackout(&mut world);
    let step = world.step_carrying(id, &[world.htlc(Received, 77, SAT, 60)]);
    assert_eq!(world.save(id, step).err(), Some(Error::Closing));
    world.update(other, 0, 20);
    let found = on_chain(&mut world, id);
    assert!(!found.is_unknown && found.is_close_final && found.close.confirmed().is_some(), "{found:?}");
    assert!(world.full_status(0).recovery.proof_wait_ms.is_some());
}

#[test]
fn its_failures_are_told_during_that_wait() {
    let mut world = World::new();
    let (_, offered) = closed_in_a_blackout(&mut world);
    assert_eq!(told(&world).len(), offered);
}

#[test]
fn a_freeze_that_the_blackout_cut_short_is_finished_too() {
    for sealed in [1, 3, 5] {
        let mut world = World::new();
        let (id, offered) = forwarding(&mut world);
        world.wait(100);
        let mut disks = backups(&world);
        let seal = Seal { ballot: Ballot::default().next(1), intent: Intent::unasked(0), choice: None };
        for disk in &mut disks[..sealed] {
            disk.image.apply(Change::Seal { channel: id, seal: seal.clone() });
        }
        close_in_a_blackout(&mut world, id, 0, disks);
        assert_eq!(told(&world).len(), offered.len(), "{sealed}");
    }
}

#[test]
fn after_a_reorg_our_commitment_goes_out_once_the_wait_is_over() {
    let mut world = World::new();
    let ([id, _], _) = closed_in_a_blackout(&mut world);
    undo_close(&mut world);
    mine_empty_blocks(&mut world);
    assert!(is_frozen(&world, id) && !has_sent_ours(&world, id));
    world.wait(PROOF_WAIT_MS);
    assert!(has_sent_ours(&world, id));
}

#[test]
fn meanwhile_that_close_is_listed() {
    let mut world = World::new();
    let ([id, _], _) = closed_in_a_blackout(&mut world);
    undo_close(&mut world);
    mine_empty_blocks(&mut world);
    let Ok(Reply::Claims(page)) = world.run(Operation::Claims { replica: 0, from: ChannelName::MIN }) else {
        panic!("no list")
    };
    let listed = page.claims.iter().filter_map(|claim| Some((claim.channel?, claim.state)));
    assert_eq!(Vec::from_iter(listed), [(id, quorum::ClaimState::Unsent)]);
}

#[test]
fn a_close_that_has_outlasted_one_wait_goes_on_through_a_second_blackout() {
    let mut world = World::new();
    let id = world.open();
    world.wait(100);
    let black_out = |world: &mut World| {
        let disks = backups(world);
        start_on(world, disks);
        world.wait(7000);
    };
    black_out(&mut world);
    _ = world.run(Operation::CloseUnordered { channel: id, within_blocks: 6 });
    world.wait(PROOF_WAIT_MS + 5000);
    assert!(has_sent_ours(&world, id));
    world.sent.clear();
    world.set_fees(50, 50);
    black_out(&mut world);
    mine_empty_blocks(&mut world);
    assert!(has_sent_ours(&world, id));
}

#[test]
fn images_publish_nothing_after_a_reorg_whoever_froze_the_channel() {
    for seer in replicas() {
        let mut world = World::new();
        let id = world.open();
        world.wait(100);
        let images = backups(&world);
        let later = go_on(&mut world, id);
        // The others hear nothing of the close, and are all that is left to send.
        replicas().for_each(|replica| world.machine(replica).reaches_chain = replica == seer);
        world.drops = |message| matches!(message.body, quorum::Body::Answer(quorum::Answer::Changes(_)));
        close_in_a_blackout(&mut world, id, 0, images);
        assert!(is_frozen(&world, id), "{seer}");
        world.kill(seer);
        undo_close(&mut world);
        for replica in replicas().filter(|replica| *replica != seer) {
            world.machine(replica).reaches_chain = true;
            world.start(replica, Condition::Witnessed);
        }
        world.wait(5000);
        _ = world.run(Operation::CloseUnordered { channel: id, within_blocks: 1 });
        mine_empty_blocks(&mut world);
        assert!(!has_sent_ours(&world, id), "{seer}");

        world.drops = |_| false;
        world.start(seer, Condition::Witnessed);
        world.wait(1000);
        prove_and_bring_back(&mut world, id, later);
        mine_empty_blocks(&mut world);
        assert!(!has_sent_ours(&world, id), "{seer}");
    }
}

#[test]
fn images_neither_freeze_nor_take_a_step_after_a_close_that_they_do_not_know() {
    let mut world = World::new();
    let (id, other) = (world.open(), world.open());
    world.wait(100);
    let images = backups(&world);
    let step = world.step_carrying(id, &[world.htlc(Received, 77, SAT, 60)]);
    world.update(id, 0, 500);
    let later = go_on(&mut world, other);
    close_in_a_blackout(&mut world, id, 1, images);
    world.new_writer();
    let ticket = world.submit(Operation::Update { channel: id, step });
    world.wait(5000);
    assert!(!world.has_succeeded(ticket) && !world.is_sealed_anywhere(id));
    let found = on_chain(&mut world, id);
    assert!(found.is_unknown && found.failed_htlcs.is_empty(), "{found:?}");
    bring_back(&mut world, later.0);
    assert!(is_frozen(&world, id) && !world.machines[0].disk.image.channels[&id].is_outdated());
}

#[test]
fn the_real_disks_htlcs_get_their_outcomes_though_images_froze_an_earlier_state() {
    let mut world = World::new();
    let id = world.open();
    world.wait(100);
    let images = backups(&world);
    let later = go_on(&mut world, id);
    close_in_a_blackout(&mut world, id, 0, images);
    assert!(is_frozen(&world, id));
    bring_back(&mut world, later.0);
    assert!(world.machines[0].disk.image.channels[&id].is_outdated());
    let failed = on_chain(&mut world, id).failed_htlcs;
    assert_eq!(
        Vec::from_iter(failed.iter().map(|htlc| htlc.payment_hash)),
        [world.htlc(Offered, 1, SAT, 0).payment_hash]
    );
}

#[test]
fn images_prune_nothing_before_the_real_disks_can_show_that_the_close_was_a_cheat() {
    let mut world = World::new();
    let (id, other) = (world.open(), world.open());
    let commitment = world.update_with(id, 0, 0, |commitment| {
        crate::budgets::holding(0, &[])(commitment);
        // We have no anchor.
        commitment.to_counterparty_sat += 330;
    });
    world.wait(100);
    let images = backups(&world);
    world.update(id, 0, 500);
    let later = go_on(&mut world, other);
    replicas().for_each(|replica| world.kill(replica));
    let cheat = world.publish_edited(id, &commitment);
    world.leap(105);
    start_on(&mut world, images);
    world.wait(15_000);
    assert!(is_frozen(&world, id));
    prove_and_bring_back(&mut world, other, later);
    world.mine(3);
    assert!(world.is_punished(&cheat));
}

fn doubts(world: &World, id: ChannelName) -> usize {
    world.machines.iter().filter(|machine| machine.disk.image.channels[&id].is_in_doubt()).count()
}

#[test]
fn a_close_that_the_images_never_signed_puts_each_channel_of_its_node_in_doubt() {
    let mut world = World::new();
    let (id, other) = (world.open(), world.open());
    world.wait(100);
    let images = backups(&world);
    world.update(id, 1, 500);
    // This one has no receipt to show.
    world.new_writer();
    world.wait(500);
    close_in_a_blackout(&mut world, id, 1, images);
    assert_eq!([id, other].map(|id| doubts(&world, id)), [5, 5]);
    assert!(world.has_alarm("signed and the cluster lacks"));
    assert!(world.full_status(0).recovery.behind.is_none(), "no other node is stopped");
}

#[test]
fn two_replicas_that_merely_lack_that_commitment_raise_no_doubt() {
    // Once they are back, their looks race their catching up.
    for cut_ms in (0..1000).step_by(100) {
        let mut world = World::new();
        let id = world.open();
        world.wait(100);
        world.connected = vec![0, 1, 2];
        world.update(id, 1, 500);
        world.publish(id, 1);
        world.mine(8);
        world.wait(cut_ms);
        world.connected = replicas().collect();
        world.wait(3000);
        assert_eq!(doubts(&world, id), 0);
        assert!(world.is_sealed_anywhere(id), "the close has not been seen");
    }
}
