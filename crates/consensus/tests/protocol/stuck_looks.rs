//! Looks that a replica in the middle of its rejoin cannot answer.

use quorum::{Address, Answer, Body, Message, Request};

use crate::bench::{A, Bench, is_request};

#[test]
fn a_trusted_look_ends_once_the_doubted_leave_it_no_majority() {
    let mut bench = Bench::new();
    (3..5).for_each(|index| bench.kill(index));
    bench.wait(2000);
    bench.pass_only(|_, to, message| {
        to != Address::Replica(2) || !is_request(message, |request| matches!(request, Request::Look { .. }))
    });
    bench.replicas[0].as_mut().unwrap().look(bench.now, A, true, 0);
    bench.deliver();
    let (.., asked) = bench.held.pop().unwrap();
    let answer = Message { body: Body::Answer(Answer::Doubted), ..asked };
    bench.replicas[0].as_mut().unwrap().receive(bench.now, Address::Replica(2), answer);
    bench.wait(3000);
    assert_eq!(bench.held.len(), 0, "it still asks");
}
