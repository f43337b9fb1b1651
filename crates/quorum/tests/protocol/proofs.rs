//! A cluster that is shown a later state than it holds closes nothing, and nobody else can bring that about.

use channel::{ChannelId, Revocation, Secret};
use quorumwatch_quorum::*;

use crate::bench::*;

pub const BEHIND: Result<u64, Error> = Err(Error::Refused(Refusal::ClusterBehind));

/// Saves the channel's next state, and returns the secret that the peer now holds.
pub fn revoke(bench: &mut Bench, id: ChannelId) -> Revocation {
    let step = bench.next_step(id, 1);
    let (number, secret) = bench.save(0, id, step).unwrap().secret.unwrap();
    Revocation { number, secret }
}

pub fn check(bench: &mut Bench, writer: usize, channel: ChannelId, revocation: Revocation) -> Verdict {
    match bench.run(writer, Operation::CheckSecret { channel, revocation }) {
        Ok(Reply::Verdict(verdict)) => verdict,
        other => panic!("{other:?}"),
    }
}

pub fn behind(bench: &Bench) -> Vec<u8> {
    replicas().filter(|index| bench.status(*index).recovery.setback.is_some()).collect()
}

pub fn roll_back(bench: &mut Bench, backups: &[Disk; 5]) {
    replicas().for_each(|index| bench.restore(index, backups[usize::from(index)].clone()));
    bench.wait_until(|bench| bench.trusted().len() == 5);
}

/// Starts each replica on its newer store, as the runbook says.
pub fn bring_back(bench: &mut Bench, newest: &[Disk; 5], order: impl IntoIterator<Item = u8>) {
    for index in order {
        bench.restore(index, newest[usize::from(index)].clone());
        bench.wait_until(|bench| bench.trusted().len() == 5);
        bench.wait(300);
    }
}

pub fn accept_loss(bench: &mut Bench) {
    let setback = bench.status(0).recovery.setback.unwrap().number;
    bench.decide(0, Decision::AcceptLoss { setback });
    bench.wait_until(|bench| behind(bench).is_empty());
}

pub struct Loss {
    pub bench: Bench,
    /// Started after the loss.
    pub writer: usize,
    pub newest: [Disk; 5],
    pub secrets: [Revocation; 2],
}

/// All five stores go back from state 1 of both channels to state 0, and the node forgets its receipts.
pub fn loss() -> Loss {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    let secrets = [A, B].map(|id| revoke(&mut bench, id));
    bench.wait(100);
    let newest = bench.disks.clone();
    bench.silence_writers();
    roll_back(&mut bench, &backups);
    Loss { writer: bench.new_writer(), bench, newest, secrets }
}

#[test]
fn a_later_secret_stops_the_closes_of_every_channel_through_a_blackout() {
    let Loss { mut bench, writer, secrets, .. } = loss();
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
fn a_replica_that_has_not_heard_of_it_gets_no_votes() {
    let Loss { mut bench, writer, secrets, .. } = loss();
    let tells = |request: &Request| matches!(request, Request::Prove(_) | Request::Setback(_));
    bench.pass_only(move |_, to, message| to != Address::Replica(0) || !is_request(message, tells));
    assert_eq!(check(&mut bench, writer, A, secrets[0]), Verdict::Behind);
    let now = bench.now;
    bench.replicas[0].as_mut().unwrap().freeze(now, B, Intent::ordered(0));
    bench.wait(2000);
    assert_eq!(behind(&bench), [1, 2, 3, 4]);
    assert!(replicas().all(|index| bench.record(index, B).choice().is_none()));
}

#[test]
fn a_new_store_learns_of_it_before_it_votes() {
    let Loss { mut bench, writer, secrets, .. } = loss();
    check(&mut bench, writer, A, secrets[0]);
    bench.pass_only(|_, _, message| !is_request(message, |request| matches!(request, Request::Setback(_))));
    bench.restore(0, Disk::default());
    bench.wait_until(|bench| bench.status(0).trust == Trust::Trusted);
    assert_eq!(behind(&bench).len(), 5);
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
fn the_receipt_in_an_update_is_proof_too() {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    (1..3).for_each(|htlcs| bench.advance(0, A, htlcs));
    // As from a writer of an earlier release.
    bench.pass_only(|_, _, message| !is_request(message, |request| matches!(request, Request::Prove(_))));
    roll_back(&mut bench, &backups);
    bench.wait(100);
    let step = bench.next_step(A, 3);
    bench.submit(0, Operation::Update { channel: A, step });
    bench.wait(5);
    assert!(bench.close(0, A).is_err());
    assert!(replicas().all(|index| bench.record(index, A).choice().is_none()));
    assert_eq!(bench.close(0, B), BEHIND);
}

#[test]
fn our_secret_among_the_peer_s_is_refused_and_heeded() {
    let Loss { mut bench, writer, secrets, .. } = loss();
    let facts = vec![Fact::Revocation(secrets[0])];
    assert!(matches!(bench.run(writer, Operation::Facts { channel: A, facts }), Err(Error::Refused(_))));
    bench.wait(10);
    assert_eq!(behind(&bench).len(), 5);
}

#[test]
fn nothing_that_a_peer_holds_or_makes_up_stops_a_current_cluster() {
    let mut bench = Bench::new();
    // These two lag, and must only catch up.
    bench.connect_only(&[0, 1, 2]);
    let [older, newest] = [(); 2].map(|()| revoke(&mut bench, A));
    bench.pass_only(|from, to, message| {
        let lists = is_request(message, |request| matches!(request, Request::Changes(_)));
        !lists && [from, to].iter().all(|end| !matches!(end, Address::Replica(0 | 1)))
    });
    bench.wait(600);
    for (channel, number, secret, verdict) in [
        (A, 1, newest.secret, Verdict::Current),
        (A, 0, older.secret, Verdict::Current),
        (A, 2, newest.secret, Verdict::NotOurs),
        (A, 1 + (1 << 48), newest.secret, Verdict::NotOurs),
        (A, u64::MAX, Secret([0; 32]), Verdict::NotOurs),
        (B, 1, newest.secret, Verdict::NotOurs),
    ] {
        assert_eq!(check(&mut bench, 0, channel, Revocation { number, secret }), verdict);
    }
    assert_eq!((behind(&bench), bench.close(0, A)), (vec![], Ok(2)));
    bench.replicas.iter_mut().flatten().for_each(|replica| replica.prune(A));
    assert_eq!(check(&mut bench, 0, A, newest), Verdict::Current);
}

#[test]
fn a_replica_that_only_lags_tells_the_node_of_no_lost_state() {
    let mut bench = Bench::new();
    bench.connect_only(&[0, 1, 2]);
    let newest = revoke(&mut bench, A);
    // The laggards learn of the state only by the look that the proof sets off.
    bench.pass_only(|_, _, message| {
        !is_request(message, |request| matches!(request, Request::Changes(_) | Request::Update(..)))
    });
    assert_eq!(check(&mut bench, 0, A, newest), Verdict::Current);
    bench.wait(1000);
    for index in replicas() {
        let replica = bench.replicas[usize::from(index)].as_ref().unwrap();
        let Answer::Events { events, .. } = replica.events_after(Cursor::default()) else { unreachable!() };
        assert!(!events.iter().any(|event| matches!(event, Event::Alarm { .. })), "{events:?}");
    }
}

#[test]
fn closes_resume_once_three_stores_have_returned_and_been_copied() {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    let secret = revoke(&mut bench, A);
    bench.connect_only(&[2, 3, 4]);
    bench.advance(0, B, 1);
    let newest = bench.disks.clone();
    bench.silence_writers();
    bench.heal();
    roll_back(&mut bench, &backups);
    let writer = bench.new_writer();
    check(&mut bench, writer, A, secret);

    // These have the proven state, and lack the other channel's. A store that merely copied it is no third.
    for index in [0, 1] {
        bench.restore(index, newest[usize::from(index)].clone());
        bench.wait(1000);
    }
    bench.start(3, Condition::Unproven);
    bench.wait(1000);
    assert_eq!(bench.close(writer, B), BEHIND);
    // Nor is one that was damaged.
    let meta = Meta { blank: true, trusted: false, ..newest[4].image.meta };
    bench.disks[4] = Disk { image: Image { meta, ..newest[0].image.clone() }, ..newest[0].clone() };
    bench.start(4, Condition::Blank);
    bench.wait(1000);
    assert_eq!(bench.close(writer, B), BEHIND);

    bench.pass_only(|_, _, message| !is_request(message, |request| matches!(request, Request::Changes(_))));
    bench.restore(2, newest[2].clone());
    bench.wait_until(|bench| behind(bench).is_empty());
    bench.connect_only(&[0, 1, 3]);
    assert_eq!([A, B].map(|id| bench.close(writer, id)), [Ok(1), Ok(1)]);
}

#[test]
fn stores_that_all_return_at_once_need_the_operator_s_word_and_no_more() {
    let Loss { mut bench, writer, newest, secrets } = loss();
    check(&mut bench, writer, A, secrets[0]);
    bench.wait(100);
    // Each is exposed as older than the backup that stood in for it, which may have saved something since.
    for returning in [0..3, 3..5] {
        returning.for_each(|index| bench.restore(index, newest[usize::from(index)].clone()));
        bench.wait(1500);
    }
    assert!(replicas().all(|index| bench.status(index).recovery.awaits_replace));
    replicas().for_each(|index| bench.replace(index));
    bench.wait(1500);
    assert_eq!([A, B].map(|id| bench.close(writer, id)), [Ok(1), Ok(1)]);
}

#[test]
fn the_operator_frees_every_channel_but_those_with_a_proof() {
    let Loss { mut bench, writer, secrets, .. } = loss();
    let spared = ChannelId(7);
    let opening = bench.opening(spared);
    bench.save(writer, spared, opening).unwrap();
    check(&mut bench, writer, A, secrets[0]);
    let setback = bench.status(0).recovery.setback.unwrap().number;
    bench.decide(0, Decision::AcceptLoss { setback: setback + 1 });
    bench.wait(100);
    assert_eq!(behind(&bench).len(), 5);
    bench.decide(0, Decision::AcceptLoss { setback });
    bench.wait(100);
    // A peer that reconnects late stops only its own channel.
    assert_eq!(check(&mut bench, writer, B, secrets[1]), Verdict::Behind);
    bench.restore(0, Disk::default());
    bench.wait(500);
    assert_eq!([A, B, spared].map(|id| bench.close(writer, id)), [BEHIND, BEHIND, Ok(0)]);
    assert_eq!(bench.status(0).recovery.outdated_channels, 2);
}

#[test]
fn a_second_loss_is_not_covered_by_the_first_decision() {
    let Loss { mut bench, writer, secrets, .. } = loss();
    check(&mut bench, writer, A, secrets[0]);
    let first = bench.status(0).recovery.setback.unwrap().number;
    accept_loss(&mut bench);
    bench.wait(100);
    let backups = bench.disks.clone();
    roll_back(&mut bench, &backups);
    bench.wait(100);
    check(&mut bench, writer, B, secrets[1]);
    assert!(bench.status(0).recovery.setback.is_some_and(|second| second.number > first));
}

#[test]
fn a_state_that_was_frozen_before_the_proof_came_is_never_signed() {
    let Loss { mut bench, writer, newest, .. } = loss();
    assert_eq!(bench.close(writer, A), Ok(0));
    bench.restore(0, newest[0].clone());
    bench.wait(1000);
    assert!(replicas().all(|index| bench.record(index, A).is_outdated()));
    assert_eq!(bench.close(writer, A), BEHIND);
}

#[test]
fn a_receipt_proves_nothing_of_another_channel_or_place() {
    let mut bench = Bench::new();
    let (previous, step) = (bench.record(0, A).saved.clone(), bench.next_step(A, 1));
    let update = channel::Update::after(A, previous.as_deref(), step.clone());
    bench.save(0, A, step).unwrap();
    bench.advance(0, A, 2);
    bench.start(0, Condition::Witnessed);
    bench.wait(200);
    let (digest, epoch) = (update.digest(), bench.disks[0].image.meta.announced);
    let receipt = bench.signer().receipt(&digest);
    for channel in [A, B] {
        let moved =
            std::sync::Arc::new(channel::Update { channel, seq: 1000, previous: digest, ..update.clone() });
        let bare = Proof::Receipt { channel, seq: 1000, digest, receipt };
        bench.request(0, Request::Prove(vec![bare, Proof::Saved { update: moved.clone(), receipt }]));
        let proposal = Proposal {
            expiry_delta: 36,
            update: moved,
            stamp: Stamp { epoch, attempt: 99 },
            receipt: Some(receipt),
        };
        bench.request(0, Request::Update(proposal, Duties::default()));
    }
    bench.wait(500);
    assert_eq!([A, B].map(|id| bench.close(0, id)), [Ok(2), Ok(0)]);
}

#[test]
fn a_running_node_proves_the_loss_of_an_update_that_released_no_secret() {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    let step = channel::Step { holder: None, ..bench.next_step(A, 1) };
    bench.save(0, A, step).unwrap();
    roll_back(&mut bench, &backups);
    bench.wait_until(|bench| behind(bench).len() == 5);
}

#[test]
fn a_bare_receipt_proves_nothing_of_another_channel_before_a_writer_has_spoken() {
    let mut bench = Bench::new();
    bench.silence_writers();
    bench.start(0, Condition::Witnessed);
    let digest = bench.record(0, A).saved.as_ref().unwrap().digest;
    let bare = Proof::Receipt { channel: B, seq: 1000, digest, receipt: bench.signer().receipt(&digest) };
    bench.request(0, Request::Prove(vec![bare]));
    bench.wait(500);
    open_bug::expect_failure("bare-receipts-are-believed", || assert!(behind(&bench).is_empty()));
}
