//! A cluster that is shown a later state than it holds only salvages.

use channel::{ChannelName, Revocation};

use crate::bench::prelude::*;
use crate::bench::*;

pub const BEHIND: Result<u64, Error> = Err(Error::Refused(Refusal::ClusterBehind));

/// Saves the channel's next state, and returns the secret that the peer now holds.
pub fn revoke(bench: &mut Bench, id: ChannelName) -> Revocation {
    let step = bench.next_step(id, 1);
    let (number, secret) = bench.save(0, id, step).unwrap().secret.unwrap();
    Revocation { number, secret }
}

pub fn check(bench: &mut Bench, writer: usize, channel: ChannelName, revocation: Revocation) -> Verdict {
    match bench.run(writer, Operation::CheckSecret { channel, revocation }) {
        Ok(Reply::Verdict(verdict)) => verdict,
        other => panic!("{other:?}"),
    }
}

pub fn behind(bench: &Bench) -> Vec<u8> {
    replicas().filter(|index| bench.status(*index).recovery.behind.is_some()).collect()
}

/// Onto whole images of the machines, which no witness exposes.
pub fn roll_back(bench: &mut Bench, backups: &[Disk; 5]) {
    replicas().for_each(|index| bench.restore(index, backups[usize::from(index)].clone()));
    replicas().for_each(|index| bench.show_chain(index, HEIGHT));
    bench.wait_until(|bench| bench.trusted().len() == 5);
}

/// The operator says that the cluster was not rolled back, if a real disk contests that.
pub fn dismiss(bench: &mut Bench, index: u8) {
    bench.wait(200);
    bench.decide(index, Decision::Dismiss { run: bench.status(index).recovery.run.unwrap() });
}

/// Starts each replica on its real disk, overrules it, and lets it catch up.
pub fn bring_back(bench: &mut Bench, newest: &[Disk; 5], order: impl IntoIterator<Item = u8>) {
    bench.wait(1000);
    for index in order {
        bench.restore(index, newest[usize::from(index)].clone());
        dismiss(bench, index);
        bench.wait(1300);
    }
}

pub struct Rollback {
    pub bench: Bench,
    /// Started after the loss.
    pub writer: usize,
    pub newest: [Disk; 5],
    pub secrets: [Revocation; 2],
}

/// All five stores go back from state 1 of both channels to state 0, and the node forgets its receipts.
pub fn rollback() -> Rollback {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    let secrets = [A, B].map(|id| revoke(&mut bench, id));
    bench.wait(100);
    let newest = bench.disks.clone();
    bench.silence_writers();
    roll_back(&mut bench, &backups);
    Rollback { writer: bench.new_writer(), bench, newest, secrets }
}

#[test]
fn a_later_secret_stops_the_closes_of_every_channel_through_a_blackout() {
    let Rollback { mut bench, writer, secrets, .. } = rollback();
    assert_eq!(check(&mut bench, writer, A, secrets[0]), Verdict::Behind);
    replicas().for_each(|index| bench.start(index, Condition::Unproven));
    bench.wait(500);
    assert_eq!([A, B].map(|id| bench.close(writer, id)), [BEHIND, BEHIND]);
    let (now, intent) = (bench.now, Intent::ordered(0));
    bench.replicas.iter_mut().flatten().for_each(|replica| replica.freeze(now, B, intent));
    bench.replicas.iter_mut().flatten().for_each(|replica| replica.prune(B));
    bench.wait(1000);
    assert!(replicas().all(|index| !bench.record(index, B).is_closing()));
    assert!(bench.status(0).chain.alarms.iter().any(|alarm| alarm.contains("is behind")));
}

#[test]
fn a_running_node_shows_its_receipts_before_anything_is_frozen() {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    bench.advance(0, A, 1);
    replicas().for_each(|index| bench.kill(index));
    bench.wait(1000);
    (0..4).for_each(|index| bench.restore(index, backups[usize::from(index)].clone()));
    bench.wait(1000);
    // The receipts are all that the node gets through, and a deadline is due as soon as there is trust.
    bench.silence_writers();
    roll_back_one_and_freeze(&mut bench, &backups);
    assert_eq!(behind(&bench).len(), 5);
    assert!(replicas().all(|index| bench.record(index, B).choice().is_none()));
}

fn roll_back_one_and_freeze(bench: &mut Bench, backups: &[Disk; 5]) {
    bench.restore(4, backups[4].clone());
    for _ in 0..300 {
        let (now, intent) = (bench.now, Intent::ordered(0));
        bench.replicas.iter_mut().flatten().for_each(|replica| replica.freeze(now, B, intent));
        bench.deliver();
        bench.wait(1);
    }
}

#[test]
fn our_secret_among_the_peer_s_is_refused_and_heeded() {
    let Rollback { mut bench, writer, secrets, .. } = rollback();
    let facts = vec![Fact::Revocation(secrets[0])];
    assert!(matches!(bench.run(writer, Operation::Facts { channel: A, facts }), Err(Error::Refused(_))));
    bench.wait(10);
    assert_eq!(behind(&bench).len(), 5);
}

#[test]
fn a_state_that_was_frozen_before_the_proof_came_is_never_signed() {
    let Rollback { mut bench, writer, newest, .. } = rollback();
    assert_eq!(bench.close(writer, A), Ok(0));
    bench.restore(0, newest[0].clone());
    bench.wait(1000);
    assert!(bench.trusted().is_empty() && bench.close(writer, A).is_err());
    dismiss(&mut bench, 0);
    bench.wait(1000);
    assert!(replicas().all(|index| bench.record(index, A).is_outdated()));
    assert_eq!(bench.close(writer, A), BEHIND);
}

#[test]
fn a_running_node_proves_the_loss_of_an_update_that_released_no_secret() {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    let step = channel::Step { holder: None, ..bench.next_step(A, 1) };
    bench.save(0, A, step).unwrap();
    replicas().for_each(|index| bench.restore(index, backups[usize::from(index)].clone()));
    bench.wait_until(|bench| behind(bench).len() == 5);
}

#[test]
fn one_replica_s_proof_stops_all_five_and_outlasts_its_reboot() {
    let Rollback { mut bench, secrets, .. } = rollback();
    bench
        .pass_only(|_, _, message| !matches!(message.body, Body::Answer(Answer::Pong { loss: Some(_), .. })));
    bench.request(0, Request::Prove(vec![Proof::Secret { channel: A, revocation: secrets[0] }]));
    assert_eq!(behind(&bench), [0]);
    bench.start(0, Condition::Unproven);
    bench.pass_only(|_, _, message| !is_request(message, |request| matches!(request, Request::Changes(_))));
    bench.wait(1000);
    assert_eq!((behind(&bench).len(), bench.trusted().len()), (5, 0));
}

#[test]
fn no_word_of_the_operator_s_frees_a_channel_whose_peer_has_shown_no_secret() {
    let Rollback { mut bench, writer, secrets, .. } = rollback();
    check(&mut bench, writer, A, secrets[0]);
    for emptied in replicas() {
        replicas().for_each(|index| bench.replace(index));
        bench.wait(1500);
        assert_eq!((bench.trusted(), bench.close(writer, B)), (vec![], BEHIND));
        assert!(replicas().all(|index| bench.status(index).only_salvages()));
        bench.restore(emptied, Disk::default());
    }
}

#[test]
fn it_keeps_a_good_fact_and_refuses_none_for_good() {
    let mut bench = Bench::new();
    bench.advance(0, A, 2);
    bench.wait(100);
    let good = Fact::Preimage(bench.peers[&A].state().preimages().next().unwrap());
    let backups = bench.disks.clone();
    (0..2).for_each(|_| bench.advance(0, A, 2));
    replicas().for_each(|index| bench.restore(index, backups[usize::from(index)].clone()));
    bench.wait_until(|bench| behind(bench).len() == 5);
    let facts = vec![Fact::Revocation(bench.peers[&A].state().revocation_of(2)), good];
    let result = bench.run(0, Operation::Facts { channel: A, facts });
    bench.wait(100);
    assert!(replicas().all(|index| bench.record(index, A).facts.contains(&good)));
    assert_eq!(result.err(), Some(Error::Unknown));
}
