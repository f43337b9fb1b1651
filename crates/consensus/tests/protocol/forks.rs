//! Stores that were put back in time must not start a second history, and one that the operator has let merge must do no harm.

use channel::{ChannelName, Step};

use crate::bench::prelude::*;
use crate::{bench::*, proofs::*};

const REFUSED: Option<Error> = Some(Error::Refused(Refusal::ClusterBehind));
const SPARED: ChannelName = ChannelName::of_first_node(7);

fn theirs_alone(step: &Step) -> Step {
    Step { holder: None, ..step.clone() }
}

#[test]
fn a_cluster_that_is_behind_saves_no_update() {
    let Rollback { mut bench, writer, secrets, .. } = rollback();
    let opening = bench.opening(SPARED);
    bench.save(writer, SPARED, opening).unwrap();
    check(&mut bench, writer, A, secrets[0]);
    // The writer knows where this channel stands, so the step goes out with no read before it.
    let step = bench.next_step(SPARED, 1);
    assert!(bench.save(writer, SPARED, step.clone()).is_err());
    assert_eq!(bench.save(writer, SPARED, step.clone()).err(), REFUSED);
    assert!(replicas().all(|index| bench.record(index, SPARED).states().all(|state| state.seq == 0)));
}

/// One way for channel `A` to go on from its opening.
#[derive(Clone, Copy, Debug)]
pub enum Branch {
    /// This many commitments of ours, each of which revokes the last.
    Ours(usize),
    /// One commitment of theirs, signed this many times over.
    Theirs(usize),
    /// This many whole exchanges.
    Both(usize),
}

fn grow(bench: &mut Bench, writer: usize, branch: Branch) {
    let opened = bench.peers[&A].clone();
    let (Branch::Ours(steps) | Branch::Theirs(steps) | Branch::Both(steps)) = branch;
    for htlcs in 1..=steps {
        let step = bench.next_step(A, htlcs);
        let step = match branch {
            Branch::Ours(_) => Step { holder: step.holder, ..Step::default() },
            Branch::Theirs(_) => {
                bench.peers.insert(A, opened.clone());
                theirs_alone(&step)
            }
            Branch::Both(_) => step,
        };
        bench.save(writer, A, step).unwrap();
    }
    bench.peers.insert(A, opened);
    bench.wait(100);
}

/// Channel `A` takes one branch, the stores go back, and it takes another. No proof comes.
pub fn fork(lost: Branch, second: Branch) -> (Bench, usize, [Disk; 5]) {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    revoke(&mut bench, B);
    grow(&mut bench, 0, lost);
    let newest = bench.disks.clone();
    bench.silence_writers();
    roll_back(&mut bench, &backups);
    let writer = bench.new_writer();
    grow(&mut bench, writer, second);
    (bench, writer, newest)
}

fn assert_only_a_is_left_to_its_peer(bench: &mut Bench, writer: usize) {
    for index in replicas() {
        assert!(bench.record(index, A).is_forked());
        assert!(bench.status(index).chain.alarms.iter().any(|alarm| alarm.contains(&A.to_string())));
    }
    let step = bench.next_step(A, 1);
    assert_eq!(bench.save(writer, A, step).err(), REFUSED);
    assert_eq!([A, B].map(|id| bench.close(writer, id)), [BEHIND, Ok(1)]);
}

#[test]
fn a_channel_that_forked_with_no_proof_is_named_and_never_closed() {
    for (ours, theirs) in [(1, 1), (1, 2), (2, 1), (1, 4), (3, 3)] {
        let (ours, theirs) = (Branch::Ours(ours), Branch::Theirs(theirs));
        for (lost, second) in [(ours, theirs), (theirs, ours)] {
            let (mut bench, _, newest) = fork(lost, second);
            bring_back(&mut bench, &newest, [3, 0, 4, 2, 1]);
            let writer = bench.new_writer();
            assert_only_a_is_left_to_its_peer(&mut bench, writer);
        }
    }
}

#[test]
fn a_fork_is_found_even_if_its_receipt_and_the_stand_ins_lists_never_came() {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    revoke(&mut bench, B);
    grow(&mut bench, 0, Branch::Theirs(2));
    let newest = bench.disks.clone();
    bench.silence_writers();
    roll_back(&mut bench, &backups);
    let writer = bench.new_writer();
    let tells = |request: &Request| matches!(request, Request::Settle(_) | Request::Changes(_));
    bench.pass_only(move |_, _, message| !is_request(message, tells));
    grow(&mut bench, writer, Branch::Ours(1));
    bench.silence_writers();
    bring_back(&mut bench, &newest, 0..5);
    bench.heal();
    bench.wait(500);
    let writer = bench.new_writer();
    assert_only_a_is_left_to_its_peer(&mut bench, writer);
}

#[test]
fn steps_that_the_node_only_sent_again_are_no_fork() {
    for second in [Branch::Both(1), Branch::Both(3), Branch::Both(4)] {
        let (mut bench, writer, newest) = fork(Branch::Both(3), second);
        bring_back(&mut bench, &newest, 0..5);
        assert_eq!(bench.close(writer, A), Ok(if matches!(second, Branch::Both(4)) { 4 } else { 3 }));
    }
}

#[test]
fn a_fork_keeps_the_peer_s_secrets_of_both_histories() {
    let (mut bench, _, newest) = fork(Branch::Both(3), Branch::Theirs(6));
    let secret = newest[0].image.channels[&A].revocation(1).unwrap();
    bring_back(&mut bench, &newest, 0..5);
    assert!(replicas().all(|index| bench.record(index, A).revocation(1) == Some(secret)));
}

#[test]
fn a_channel_that_both_histories_froze_stops_no_replica() {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    revoke(&mut bench, B);
    bench.advance(0, A, 1);
    assert_eq!(bench.close(0, A), Ok(1));
    bench.wait(100);
    let newest = bench.disks.clone();
    bench.silence_writers();
    roll_back(&mut bench, &backups);
    let writer = bench.new_writer();
    assert_eq!(bench.close(writer, A), Ok(0));
    bring_back(&mut bench, &newest, 0..5);
    assert!(replicas().all(|index| bench.record(index, A).is_forked()));
    assert_eq!([A, B].map(|id| bench.close(writer, id)), [BEHIND, Ok(1)]);
}

#[test]
fn a_value_of_the_lost_stores_is_not_overwritten_while_they_are_away() {
    let put = |byte| Operation::PutValue { id: ValueId(1), bytes: vec![byte].into() };
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    let secret = revoke(&mut bench, A);
    bench.run(0, put(1)).unwrap();
    let newest = bench.disks.clone();
    bench.silence_writers();
    roll_back(&mut bench, &backups);
    let writer = bench.new_writer();
    check(&mut bench, writer, A, secret);
    bench.wait(1000);
    assert!(bench.run(writer, put(2)).is_err());
    bring_back(&mut bench, &newest, 0..5);
    assert_eq!(bench.disks[0].image.values, newest[0].image.values);
}

#[test]
fn two_histories_of_one_length_meet_though_no_proof_ever_comes() {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    grow(&mut bench, 0, Branch::Theirs(1));
    let newest = bench.disks.clone();
    bench.silence_writers();
    roll_back(&mut bench, &backups);
    let writer = bench.new_writer();
    grow(&mut bench, writer, Branch::Ours(1));
    bench.silence_writers();
    bring_back(&mut bench, &newest, 0..5);
    let writer = bench.new_writer();
    assert_eq!([A, B].map(|id| bench.close(writer, id)), [BEHIND, Ok(0)]);
}

/// The stores are lost with `A`'s last update as a tail, though its secret is out.
fn lose_a_tail(on_the_images: impl FnOnce(&mut Bench, usize)) -> (Bench, usize) {
    lose_a_tail_from(|_| {}, |bench, writer, _| on_the_images(bench, writer))
}

fn lose_a_tail_from(
    edit: fn(&mut Disk),
    on_the_images: impl FnOnce(&mut Bench, usize, channel::Revocation),
) -> (Bench, usize) {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    let secret = revoke(&mut bench, B);
    bench.pass_only(|_, _, message| !is_request(message, |request| matches!(request, Request::Settle(_))));
    grow(&mut bench, 0, Branch::Ours(1));
    let mut newest = bench.disks.clone();
    newest.iter_mut().for_each(edit);
    assert!(replicas().all(|index| bench.record(index, A).tail.is_some()));
    bench.silence_writers();
    bench.heal();
    roll_back(&mut bench, &backups);
    let writer = bench.new_writer();
    on_the_images(&mut bench, writer, secret);
    bring_back(&mut bench, &newest, 0..5);
    (bench, writer)
}

#[test]
fn a_saved_tail_does_not_give_way_to_a_step_on_the_backups() {
    for steps in 1..4 {
        let (mut bench, writer) = lose_a_tail(|bench, writer| grow(bench, writer, Branch::Theirs(steps)));
        assert_eq!([A, B].map(|id| bench.close(writer, id)), [BEHIND, Ok(1)]);
    }
}

/// As in stores from before shares were kept.
#[test]
fn one_whose_shares_are_not_on_record_needs_a_proof() {
    let forget_shares = |disk: &mut Disk| {
        let bare = |record: &Channel| Channel { shares: Shares::default(), ..record.clone() };
        disk.image.channels =
            disk.image.channels.values().map(|record| (record.id, bare(record).into())).collect();
    };
    let (mut bench, writer) = lose_a_tail_from(forget_shares, |bench, writer, secret| {
        grow(bench, writer, Branch::Theirs(1));
        check(bench, writer, B, secret);
    });
    assert_eq!([A, B].map(|id| bench.close(writer, id)), [BEHIND, BEHIND]);
}

#[test]
fn a_saved_tail_outranks_the_veto_of_a_read_on_the_backups() {
    let (mut bench, writer) = lose_a_tail(|bench, writer| {
        bench.connect_only(&[0, 1, 2, 3]);
        bench.run(writer, Operation::Read { channel: A }).unwrap();
        assert!(bench.record(0, A).veto.is_some());
        bench.heal();
    });
    assert_eq!(bench.close(writer, A), Ok(1));
}

#[test]
fn a_secret_of_the_history_that_gave_way_stops_no_other_channel() {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    grow(&mut bench, 0, Branch::Theirs(2));
    let newest = bench.disks.clone();
    bench.silence_writers();
    roll_back(&mut bench, &backups);
    let writer = bench.new_writer();
    grow(&mut bench, writer, Branch::Ours(1));
    bring_back(&mut bench, &newest, 0..5);
    assert_eq!([A, B].map(|id| bench.close(writer, id)), [BEHIND, Ok(0)]);
}

#[test]
fn two_old_stores_with_a_tail_that_was_never_saved_change_nothing() {
    let mut bench = Bench::new();
    let (opened, step) = (bench.peers[&A].clone(), bench.next_step(A, 1));
    bench.pass_only(|from, to, message| match (from, to) {
        (Address::Replica(from), Address::Replica(to)) => (from < 2) == (to < 2),
        (_, Address::Replica(2..)) => !is_request(message, |request| matches!(request, Request::Update(..))),
        _ => true,
    });
    bench.submit(0, Operation::Update { channel: A, step });
    bench.wait_until(|bench| bench.record(1, A).tail.is_some());
    let backups = bench.disks.clone();
    bench.silence_writers();
    bench.peers.insert(A, opened);
    bench.connect_only(&[2, 3, 4]);
    let writer = bench.new_writer();
    grow(&mut bench, writer, Branch::Theirs(1));
    bench.heal();
    reboot_in_turn(&mut bench);
    bring_back(&mut bench, &backups, 0..2);
    assert_eq!(bench.close(writer, A), Ok(0));
}

fn reboot_in_turn(bench: &mut Bench) {
    for index in replicas() {
        bench.start(index, Condition::Unproven);
        bench.wait_until(|bench| bench.trusted().len() == 5);
    }
}

#[test]
fn one_old_store_that_its_peers_cannot_reach_stops_no_update() {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    reboot_in_turn(&mut bench);
    bench.wait(100);
    bench.pass_only(|from, to, message| match (from, to) {
        (Address::Replica(..4), Address::Replica(4)) => !is_request(message, |_| true),
        (Address::Replica(4), Address::Replica(..4)) => is_request(message, |_| true),
        _ => true,
    });
    bring_back(&mut bench, &backups, [4]);
    bench.wait(1000);
    bench.advance(0, A, 2);
}

#[test]
fn three_backups_in_turn_do_not_take_a_step_that_lost_to_a_close_for_saved() {
    let mut bench = Bench::new();
    let step = bench.next_step(A, 1);
    bench.pass_only(|from, to, message| match (from, to) {
        (Address::Replica(from), Address::Replica(to)) => (from < 2) == (to < 2),
        (_, Address::Replica(2..)) => !is_request(message, |request| matches!(request, Request::Update(..))),
        _ => true,
    });
    bench.submit(0, Operation::Update { channel: A, step });
    bench.wait_until(|bench| bench.record(1, A).tail.is_some());
    let (now, intent) = (bench.now, Intent::ordered(0));
    bench.replicas[2].as_mut().unwrap().freeze(now, A, intent);
    bench.wait_until(|bench| bench.record(2, A).frozen().is_some());
    bench.heal();
    bench.wait(2000);
    let backups = bench.disks.clone();
    reboot_in_turn(&mut bench);
    bring_back(&mut bench, &backups, 0..3);
    bench.wait(1000);
    assert!(replicas().all(|index| !bench.record(index, A).is_outdated()));
}

/// After a false word of the operator: a state names only the one before it.
#[test]
fn of_two_histories_that_are_far_apart_the_one_that_is_kept_is_not_revoked() {
    let (mut bench, writer, newest) = fork(Branch::Theirs(1), Branch::Both(3));
    bring_back(&mut bench, &newest, 0..5);
    assert_eq!(bench.close(writer, A), Ok(3));
}
