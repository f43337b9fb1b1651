//! In a busy cell a small node asks three replicas at once, and tells the other two later.

use std::{cell::RefCell, rc::Rc, time::Duration};

use crate::bench::prelude::*;
use crate::bench::*;
use crate::company::load;

/// Its load stays above the bar for about 400 ms.
fn busy() -> Bench {
    let mut bench = Bench::new();
    load(&mut bench, 40);
    bench
}

/// Every message from now on.
fn watch(bench: &mut Bench) -> Rc<RefCell<Vec<Message>>> {
    let all = Rc::new(RefCell::new(Vec::new()));
    let seen = all.clone();
    bench.pass_only(move |_, _, message| {
        seen.borrow_mut().push(message.clone());
        true
    });
    all
}

fn revocation(bench: &Bench) -> Fact {
    let state = bench.peers[&A].state();
    Fact::Revocation(state.revocation_of(state.number() - 1))
}

fn holders(bench: &Bench, fact: Fact) -> Vec<u8> {
    replicas().filter(|one| bench.record(*one, A).facts.contains(&fact)).collect()
}

#[test]
fn three_save_and_answer_and_the_others_get_it_all_with_a_voucher_and_no_fetch() {
    let mut bench = busy();
    let seen = watch(&mut bench);
    bench.advance(0, A, 1);
    let (fact, began) = (revocation(&bench), bench.now);
    bench.run(0, Operation::Facts { channel: A, facts: vec![fact] }).unwrap();
    assert_eq!(holders(&bench, fact).len(), MAJORITY);
    // A busy replica leaves it for its next flush or tick.
    assert!(bench.now - began <= Duration::from_millis(1));
    bench.wait(LONGEST_DELAY.as_millis() as u64 + 5);
    assert_eq!(holders(&bench, fact).len(), REPLICAS);
    assert!(replicas().all(|one| bench.record(one, A).saved == bench.record(0, A).saved));

    bench.wait(200);
    let count = |is: fn(&Body) -> bool| seen.borrow().iter().filter(|message| is(&message.body)).count();
    assert_eq!(count(|body| matches!(body, Body::Answer(Answer::Accepted(_)))), MAJORITY);
    assert_eq!(count(|body| matches!(body, Body::Answer(Answer::FactsSaved(..)))), MAJORITY);
    assert_eq!(count(|body| matches!(body, Body::Request(Request::Facts(set)) if set.voucher.is_some())), 2);
    assert_eq!(count(|body| matches!(body, Body::Request(Request::Fetch(_)))), 0);
}

#[test]
fn any_two_that_stop_cost_an_update_or_a_revocation_only_milliseconds() {
    for side in [&[0, 1, 2], &[2, 3, 4], &[0, 3, 4], &[1, 2, 3], &[0, 1, 4]] {
        for stops_after_the_update in [false, true] {
            let mut bench = busy();
            bench.advance(0, A, 1);
            bench.connect_only(side);
            let began = bench.now;
            if !stops_after_the_update {
                bench.advance(0, A, 1);
            }
            let fact = revocation(&bench);
            bench.run(0, Operation::Facts { channel: A, facts: vec![fact] }).unwrap();
            assert!(bench.now - began <= Duration::from_millis(8), "{side:?}: {:?}", bench.now - began);
            assert_eq!(holders(&bench, fact), side);
        }
    }
}

#[test]
fn a_refusal_brings_in_the_others_at_once() {
    let mut bench = busy();
    bench.advance(0, A, 1);
    let Fact::Revocation(true_one) = revocation(&bench) else { unreachable!() };
    let fact = Fact::Revocation(channel::Revocation { secret: channel::Secret([9; 32]), ..true_one });
    assert!(matches!(
        bench.run(0, Operation::Facts { channel: A, facts: vec![fact] }),
        Err(Error::Refused(_))
    ));

    replicas().take(2).for_each(|one| bench.kill(one));
    replicas().take(2).for_each(|one| bench.start(one, Condition::Unproven));
    let (seen, began) = (watch(&mut bench), bench.now);
    let step = bench.next_step(A, 1);
    bench.submit(0, Operation::Update { channel: A, step });
    bench.deliver();
    let is_update = |one: &&Message| is_request(one, |request| matches!(request, Request::Update(..)));
    let asked = seen.borrow().iter().filter(is_update).filter(|one| one.id != UNANSWERED).count();
    assert!(asked >= REPLICAS && bench.now == began, "{asked}");
}

#[test]
fn peers_bring_what_a_dead_writer_had_kept_back() {
    let mut bench = busy();
    bench.advance(0, A, 1);
    let fact = revocation(&bench);
    bench.run(0, Operation::Facts { channel: A, facts: vec![fact] }).unwrap();
    bench.silence_writers();
    bench.wait(150);
    assert_eq!(holders(&bench, fact).len(), REPLICAS);
}
