//! Every way that a node can pair a revocation with a voucher, at a replica in every standing.

use std::{cell::RefCell, rc::Rc, time::Duration};

use channel::{Revocation, Secret};
use signer::{Seed, Signer, Voucher};

use crate::bench::prelude::*;
use crate::bench::*;

/// What a replica did with a request.
#[derive(Debug, PartialEq)]
struct Verdict {
    answers: String,
    kept: Vec<Fact>,
}

/// Also says whether it took a worker.
fn offer(signer: &Signer, disk: &Disk, condition: Condition, sets: Vec<FactSet>) -> (Verdict, bool) {
    let mut replica =
        Replica::new(0, new_signer(0), disk.image.clone(), condition, 0, Time::ZERO, Date::default());
    replica.take_effects();
    let head = Head { birth: disk.image.meta.birth, ..Head::default() };
    for set in sets {
        let message = Message { id: 1, head, body: Body::Request(Request::Facts(set)) };
        replica.receive(Time::ZERO, Address::Client(0), message);
    }
    let (mut answers, mut took_worker) = (String::new(), false);
    for _ in 0..2 {
        let Effects { now, after_flush, .. } = replica.take_effects();
        for action in now.into_iter().chain(after_flush) {
            match action {
                Action::Send(Address::Client(_), message) => answers += &format!("{:?}", message.body),
                Action::Run(job) => {
                    took_worker = true;
                    replica.finished(Time::ZERO, job.run(signer, disk).1.unwrap());
                }
                _ => {}
            }
        }
    }
    let kept = replica.image().channels.values().flat_map(|record| record.facts.clone()).collect();
    (Verdict { answers, kept }, took_worker)
}

fn set(facts: Vec<Fact>, voucher: Option<Voucher>) -> FactSet {
    FactSet { channel: A, receipt: None, facts, least_saved: 0, voucher }
}

#[test]
fn no_voucher_changes_what_is_kept_or_answered_and_a_true_one_spares_the_arithmetic() {
    let mut bench = Bench::new();
    let mut disks = vec![bench.disks[0].clone()];
    for _ in 0..2 {
        bench.advance(0, A, 1);
        disks.push(bench.disks[0].clone());
        bench.wait(100);
        disks.push(bench.disks[0].clone());
    }
    bench.close(0, A).unwrap();
    disks.push(bench.disks[0].clone());

    let secret_of = |id, number| bench.peers[&id].state().revocation_of(number).secret;
    let mut secrets: Vec<_> = (0..4).map(|number| secret_of(A, number)).collect();
    secrets.extend([secret_of(B, 0), Secret([0; 32])]);
    let stranger = Signer::new(&Seed([8; 32]), 0, Default::default());
    let ours = secrets.iter().map(|secret| (bench.signer().vouch(secret), Some(*secret)));
    let vouchers: Vec<_> = ours.chain(secrets.iter().map(|secret| (stranger.vouch(secret), None))).collect();
    let is_true = |fact: &Fact| matches!(fact, Fact::Revocation(r) if r.secret == secret_of(A, r.number));
    let singles: Vec<_> =
        (0..4).flat_map(|number| secrets.iter().map(move |&secret| Revocation { number, secret })).collect();

    let mut spared = 0;
    for (disk, condition) in
        disks.iter().flat_map(|disk| [(disk, Condition::Witnessed), (disk, Condition::Unproven)])
    {
        for (revocation, beside) in singles.iter().flat_map(|single| [(single, None), (single, Some(1))]) {
            let beside = beside.map(|number| Revocation { number, secret: secret_of(A, number) });
            let facts: Vec<_> = beside.iter().chain([revocation]).copied().map(Fact::Revocation).collect();
            let verdict = |voucher| offer(bench.signer(), disk, condition, vec![set(facts.clone(), voucher)]);
            let (expected, _) = verdict(None);
            assert!(expected.kept.iter().all(is_true) && !expected.answers.is_empty());
            for (voucher, made_for) in &vouchers {
                let (got, took_worker) = verdict(Some(*voucher));
                assert_eq!(got, expected);
                if *made_for == Some(revocation.secret) && got.kept == facts && beside.is_none() {
                    assert!(!took_worker);
                    spared += 1;
                }
            }
        }
    }
    assert!(spared >= disks.len());
}

#[test]
fn amid_many_updates_a_revocation_is_vouched_for_and_is_saved_even_if_nobody_vouches() {
    let mut bench = Bench::new();
    for vouchers_pass in [true, false] {
        let sent = Rc::new(RefCell::new(Vec::new()));
        let seen = sent.clone();
        bench.pass_only(move |_, _, message| {
            if let Body::Request(Request::Facts(set)) = &message.body {
                seen.borrow_mut().push(set.voucher.is_some());
            }
            vouchers_pass || !matches!(message.body, Body::Answer(Answer::Vouchers(_)))
        });
        (0..100).for_each(|_| bench.advance(0, A, 0));
        let state = bench.peers[&A].state();
        let fact = Fact::Revocation(state.revocation_of(state.number() - 1));
        let start = bench.now;
        bench.run(0, Operation::Facts { channel: A, facts: vec![fact] }).unwrap();
        assert!(bench.now - start < Duration::from_millis(10));
        assert_eq!(*sent.borrow(), [vouchers_pass; 5]);
        assert_eq!(bench.record(0, A).facts, [fact]);
    }
}

#[test]
fn many_preimages_of_a_large_channel_are_checked_by_a_worker_and_a_lone_one_is_not() {
    let mut bench = Bench::new();
    bench.advance(0, A, 300);
    let preimages: Vec<_> = bench.peers[&A].state().preimages().map(Fact::Preimage).collect();
    let offer_first = |count| {
        let sets = preimages[..count].iter().map(|fact| set(vec![*fact], None)).collect();
        let (verdict, took_worker) = offer(bench.signer(), &bench.disks[0], Condition::Witnessed, sets);
        (verdict.kept.len(), took_worker)
    };
    assert_eq!([offer_first(1), offer_first(300)], [(1, false), (300, true)]);
}
