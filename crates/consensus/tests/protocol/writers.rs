mod denials;
mod laggards;
mod shares;
mod tails;

use crate::bench::prelude::*;
use crate::bench::*;

fn promise_to_a_dead_rival(bench: &mut Bench) {
    let epoch = Epoch { counter: 50, random: 1 };
    for replica in bench.replicas.iter_mut().flatten() {
        let body = Body::Request(Request::Promise(epoch));
        replica.receive(bench.now, Address::Client(0), Message { id: 1, head: HEAD, body });
    }
}

#[test]
fn an_old_writer_that_wakes_with_work_in_hand_is_fenced() {
    let mut bench = Bench::new();
    bench.pass_only(|from, _, message| {
        from != Address::Client(0) || is_request(message, |r| matches!(r, Request::Ping))
    });
    let before = bench.peers[&A].clone();
    let step = bench.next_step(A, 3);
    let stale = bench.submit(0, Operation::Update { channel: A, step });
    let new = bench.new_writer();
    bench.peers.insert(A, before);
    bench.advance(new, A, 1);
    bench.heal();
    bench.deliver_held();
    assert!(matches!(bench.result(stale), Err(Error::Fenced)));
    assert_eq!(bench.close(0, B), Err(Error::Fenced));
    bench.advance(new, A, 2);
}

#[test]
fn a_new_writer_keeps_a_tail_that_may_have_been_saved() {
    let mut bench = Bench::new();
    // The receipt never reaches the replicas, and only one of the next majority holds the update.
    bench.pass_only(|from, to, message| match (from, to) {
        (Address::Client(_), Address::Replica(index)) => {
            index < 3 && !is_request(message, |r| matches!(r, Request::Settle(_)))
        }
        (Address::Replica(_), Address::Replica(_)) => false,
        _ => true,
    });
    bench.advance(0, A, 1);
    bench.wait(20);
    bench.connect_only(&[2, 3, 4]);
    let new = bench.new_writer();
    bench.advance(new, A, 2);
    assert_eq!(bench.close(new, A), Ok(2));
}

#[test]
fn a_node_on_an_old_backup_gets_no_secret() {
    let mut bench = Bench::new();
    let old = bench.next_step(A, 1);
    bench.save(0, A, old.clone()).unwrap();
    (2..5).for_each(|htlcs| bench.advance(0, A, htlcs));
    let restored = bench.new_writer();
    assert!(matches!(bench.save(restored, A, old), Err(Error::Refused(Refusal::Invalid(_)))));
    assert_eq!(bench.close(restored, A), Ok(4));
}

#[test]
fn a_rival_that_died_before_announcing_does_not_stop_the_writer() {
    let mut bench = Bench::new();
    promise_to_a_dead_rival(&mut bench);
    bench.advance(0, A, 1);
    assert_eq!(bench.status(0).epoch, 51);
}

#[test]
fn a_writer_that_takes_a_new_epoch_keeps_an_update_whose_outcome_was_unknown() {
    let mut bench = Bench::new();
    bench.pass_only(|_, _, message| !matches!(message.body, Body::Answer(Answer::Accepted(_))));
    let before = bench.peers[&A].clone();
    let unknown = bench.next_step(A, 1);
    assert_eq!(bench.save(0, A, unknown), Err(Error::Unknown));
    promise_to_a_dead_rival(&mut bench);
    bench.heal();
    bench.wait(3000);
    bench.peers.insert(A, before);
    let other = bench.next_step(A, 2);
    assert_eq!(bench.save(0, A, other).unwrap().seq, 2);
}

#[test]
fn a_cold_channels_points_do_not_wait_for_a_replica_that_has_just_failed() {
    let mut bench = Bench::new();
    let writer = bench.new_writer();
    bench.connect_only(&[0, 1, 4]);
    bench.wait(3);
    let before = bench.now;
    let keys = Operation::Keys { channel: A, first: 0, count: 2 };
    let tickets = [(); 20].map(|()| bench.submit(writer, keys.clone()));
    bench.advance(writer, A, 1);
    tickets.into_iter().for_each(|ticket| drop(bench.result(ticket).unwrap()));
    assert!((bench.now - before).as_millis() <= 3, "{:?}", bench.now - before);
}
