//! Whatever one node sends about its own channels, the cluster stays sound, and its work and records stay bounded.

use std::sync::Arc;

use channel::{ChannelName, Direction, Htlc, PaymentHash, Point, Preimage, Step, Update};

use crate::bench::prelude::*;
use crate::{bench::*, proofs::*};

fn preimages(batch: u8, count: usize) -> Vec<Preimage> {
    let numbered = |number: usize| {
        let mut bytes = [batch; 32];
        bytes[..8].copy_from_slice(&(number as u64).to_le_bytes());
        Preimage(bytes)
    };
    (0..count).map(numbered).collect()
}

/// Only their commitment, with these received HTLCs too.
fn receiving(step: &Step, hashes: impl Iterator<Item = PaymentHash>) -> Step {
    let mut step = Step { holder: None, ..step.clone() };
    let commitment = &mut Arc::make_mut(step.counterparty.as_mut().unwrap()).commitment;
    let htlc = |payment_hash| Htlc {
        direction: Direction::Received,
        amount_msat: 1_000_000,
        payment_hash,
        cltv_expiry: 5000,
    };
    commitment.htlcs = hashes.map(htlc).collect();
    commitment.to_holder_sat -= 1000 * commitment.htlcs.len() as u64;
    step
}

fn with_bad_point(mut step: Step) -> Step {
    Arc::make_mut(step.counterparty.as_mut().unwrap()).point = Point([0; 33]);
    step
}

fn update_of_a(bench: &Bench, step: Step, attempt: u64) -> Request {
    let update = Arc::new(Update::after(A, bench.record(0, A).saved.as_deref(), step));
    let stamp = Stamp { epoch: bench.disks[0].image.meta.promised, attempt };
    Request::Update(
        Proposal { update, expiry_delta: 36, stamp, receipt: None, is_trial: false },
        Duties::default(),
    )
}

fn facts(channel: ChannelName, facts: Vec<Fact>, least_saved: u64) -> Request {
    Request::Facts(FactSet { channel, receipt: None, facts, least_saved, voucher: None })
}

fn as_facts(preimages: &[Preimage]) -> Vec<Fact> {
    preimages.iter().copied().map(Fact::Preimage).collect()
}

fn tell_all(bench: &mut Bench, request: Request) {
    replicas().for_each(|index| bench.request(index, request.clone()));
}

fn assert_sound(bench: &mut Bench) {
    bench.wait(1000);
    bench.heal();
    assert_eq!((behind(bench).len(), bench.trusted().len()), (0, 5));
    bench.advance(0, B, 1);
    assert_eq!(bench.close(0, B), Ok(1));
}

#[test]
fn an_invalid_rival_of_a_saved_tail_trips_no_store() {
    let mut bench = Bench::new();
    let step = bench.next_step(A, 1);
    let updates = [update_of_a(&bench, step.clone(), 100), update_of_a(&bench, with_bad_point(step), 101)];
    updates.into_iter().chain([Request::Withdraw(A)]).for_each(|request| tell_all(&mut bench, request));
    assert_sound(&mut bench);
}

#[test]
fn invalid_updates_under_the_stamp_of_a_valid_one_do_not_save_it() {
    let mut bench = Bench::new();
    let step = bench.next_step(A, 1);
    let [valid, invalid] = [step.clone(), with_bad_point(step)].map(|step| update_of_a(&bench, step, 100));
    bench.request(0, valid);
    (1..5).for_each(|index| bench.request(index, invalid.clone()));
    bench.replicas[0].as_mut().unwrap().look(bench.now, A, true, 0);
    bench.deliver();
    // Its receipt would prove more than any three had accepted.
    assert_eq!(bench.record(0, A).saved_count(), 1);
}

#[test]
fn preimages_of_junk_tails_are_bounded_and_keep_out_none_that_is_needed() {
    let mut bench = Bench::new();
    bench.advance(0, A, 3);
    bench.wait(100);
    let needed = Vec::from_iter(bench.peers[&A].state().preimages().map(Fact::Preimage));
    let (revocation, step) = (bench.peers[&A].state().revocation_of(0), bench.next_step(A, 0));
    for batch in 0..12 {
        let junk = preimages(batch, 450);
        let update = update_of_a(
            &bench,
            with_bad_point(receiving(&step, junk.iter().map(Preimage::hash))),
            100 + u64::from(batch),
        );
        [update, facts(A, as_facts(&junk), 0), Request::Withdraw(A)]
            .into_iter()
            .for_each(|request| tell_all(&mut bench, request));
    }
    assert!((900..=2 * MAX_FACTS).contains(&bench.record(0, A).facts.len()));
    let needed = [needed, vec![Fact::Revocation(revocation)]].concat();
    bench.run(0, Operation::Facts { channel: A, facts: needed.clone() }).unwrap();
    assert!(needed.iter().all(|fact| bench.record(0, A).facts.contains(fact)));

    bench.close(0, A).unwrap();
    bench.wait(100);
    bench.replicas.iter_mut().flatten().for_each(|replica| replica.prune(A));
    bench.wait(100);
    let tombstone = bench.record(0, A);
    let [kept @ .., Fact::Ending { .. }] = &tombstone.facts[..] else { panic!("{tombstone:?}") };
    assert!(kept.iter().all(|fact| needed.contains(fact)));
}

#[test]
fn an_answer_with_copies_stays_near_a_megabyte_whatever_the_records_hold() {
    let mut bench = Bench::new();
    let names = (100..200).map(ChannelName::of_first_node);
    for index in 1..5 {
        for channel in names.clone() {
            bench.disks[usize::from(index)]
                .image
                .apply(Change::Facts { channel, facts: as_facts(&preimages(0, 1000)) });
        }
        bench.start(index, Condition::Witnessed);
    }
    bench.pass_only(|_, _, message| borsh::object_length(message).unwrap() < 5 << 18);
    bench.restore(0, Disk::default());
    bench.wait_until(|bench| bench.trusted().len() == 5 || !bench.held.is_empty());
    assert!(bench.held.is_empty());
    assert!(names.into_iter().all(|id| bench.record(0, id).facts.len() == 1000));
}

#[test]
fn no_node_has_preimages_kept_for_ever_or_a_full_disk_write_for_nothing() {
    let mut bench = Bench::new();
    let before = bench.disks[0].image.clone();
    for fact in [Fact::KeepUntil(u64::MAX), Fact::HeldClose(Intent::unasked(0))] {
        bench.request(0, facts(A, vec![fact], 0));
    }
    bench.replicas[0]
        .as_mut()
        .unwrap()
        .set_disk(DiskStatus { is_full: true, ..DiskStatus::default() }, &Gaps::default());
    for channel in [A, ChannelName::of_first_node(77)] {
        bench.request(0, facts(channel, Vec::new(), u64::MAX - 1));
    }
    assert!(bench.disks[0].image == before);
}

const CROWD: u64 = 100;

/// Each of many channels receives all of these.
fn open_crowd(bench: &mut Bench, hashes: impl Iterator<Item = PaymentHash> + Clone) {
    for id in (100..100 + CROWD).map(ChannelName::of_first_node) {
        let step = receiving(&bench.opening(id), hashes.clone());
        bench.save(0, id, step).unwrap();
    }
    bench.wait(100);
}

#[test]
fn preimages_for_many_channels_spread_a_few_at_a_time_and_are_saved_only_then() {
    let (mut bench, shown) = (Bench::new(), preimages(1, 50));
    open_crowd(&mut bench, shown.iter().map(Preimage::hash));
    let served = |bench: &Bench| {
        bench.disks[0].image.channels.values().filter(|record| record.facts.len() == 50).count() as u64
    };
    let ticket = bench
        .submit(0, Operation::Facts { channel: ChannelName::of_first_node(150), facts: as_facts(&shown) });
    bench.deliver();
    assert!((1..CROWD / 4).contains(&served(&bench)), "{}", served(&bench));
    bench.result(ticket).unwrap();
    assert_eq!(served(&bench), CROWD);
}

#[test]
fn hashes_that_only_begin_alike_make_no_work() {
    let (mut bench, shown) = (Bench::new(), preimages(1, 50));
    let alike = |preimage: &Preimage| {
        let mut hash = preimage.hash();
        hash.0[31] ^= 1;
        hash
    };
    open_crowd(&mut bench, shown.iter().map(alike));
    let ticket = bench.submit(0, Operation::Facts { channel: A, facts: as_facts(&shown) });
    bench.deliver();
    assert!(bench.has_ended(ticket));
}

#[test]
fn a_full_disk_that_is_behind_confirms_a_preimage_while_the_node_reaches_only_three() {
    let mut bench = Bench::new();
    bench.advance(0, A, 1);
    let facts = Vec::from_iter(bench.peers[&A].state().preimages().map(Fact::Preimage));
    bench.wait(100);
    let full = DiskStatus { is_full: true, ..DiskStatus::default() };
    bench.replicas[4].as_mut().unwrap().set_disk(full, &Gaps::default());
    bench.wait(200);
    (2..6).for_each(|htlcs| bench.advance(0, A, htlcs));
    bench.pass_only(|from, to, _| !matches!((from, to), (Address::Client(_), Address::Replica(0 | 1))));
    bench.wait(600);
    bench.run(0, Operation::Facts { channel: A, facts }).unwrap();
    assert_eq!(bench.record(4, A).saved_count(), 2);
}
