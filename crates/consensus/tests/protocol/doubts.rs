//! A node's doubt keeps its own channel from being closed, until it is lifted.

use quorum::{Decision, Doubt, Fact};

use crate::bench::prelude::*;
use crate::bench::*;

const REFUSED: Result<u64, Error> = Err(Error::Refused(Refusal::ClusterBehind));

fn tell(bench: &mut Bench, writer: usize, doubt: Doubt) -> Result<Reply, Error> {
    bench.run(writer, Operation::Facts { channel: A, facts: vec![Fact::Doubt(doubt)] })
}

#[test]
fn it_outlasts_its_node_a_blackout_and_an_empty_disk() {
    let mut bench = Bench::new();
    (3..5).for_each(|index| bench.kill(index));
    tell(&mut bench, 0, Doubt::Raised).unwrap();
    bench.silence_writers();
    replicas().for_each(|index| bench.start(index, Condition::Unproven));
    bench.wait_until(|bench| bench.trusted().len() == 5);
    bench.restore(0, Disk::default());
    bench.wait_until(|bench| bench.trusted().len() == 5);
    let writer = bench.new_writer();
    assert!(replicas().all(|index| bench.record(index, A).is_left_to_peer()));
    assert!(
        matches!(bench.run(writer, Operation::Read { channel: A }), Ok(Reply::Channel(view)) if view.is_in_doubt())
    );
    assert_eq!([A, B].map(|id| bench.close(writer, id)), [REFUSED, Ok(0)]);
}

#[test]
fn a_replica_that_has_missed_it_takes_no_order() {
    for first in replicas() {
        let mut bench = Bench::new();
        let deaf = [first, (first + 1) % 5].map(Address::Replica);
        bench.pass_only(move |_, to, message| match message.body {
            Body::Request(Request::Facts(_)) => !deaf.contains(&to),
            _ => !matches!(message.body, Body::Request(Request::Changes(_))),
        });
        tell(&mut bench, 0, Doubt::Raised).unwrap();
        assert_eq!(bench.close(0, A), REFUSED);
    }
}

#[test]
fn the_node_or_the_operator_lifts_it_for_good() {
    for is_by_node in [false, true] {
        let mut bench = Bench::new();
        tell(&mut bench, 0, Doubt::Raised).unwrap();
        match is_by_node {
            true => drop(tell(&mut bench, 0, Doubt::Lifted).unwrap()),
            false => replicas().for_each(|index| bench.decide(index, Decision::LiftDoubt(A))),
        }
        tell(&mut bench, 0, Doubt::Raised).unwrap();
        assert_eq!(bench.close(0, A), Ok(0));
    }
}

#[test]
fn no_other_node_can_raise_it() {
    let facts = vec![Fact::Doubt(Doubt::Raised)];
    let request =
        Request::Facts(quorum::FactSet { channel: A, receipt: None, facts, least_saved: 0, voucher: None });
    assert!(!request.allowed_for(quorum::Role::Node(channel::NodeId(7))));
}

#[test]
fn it_is_an_alarm_until_it_is_lifted() {
    let mut bench = Bench::new();
    for doubt in [Doubt::Raised, Doubt::Lifted] {
        tell(&mut bench, 0, doubt).unwrap();
        bench.wait_until(|bench| {
            let has_alarm =
                |index| bench.status(index).chain.alarms.iter().any(|it| it.contains("1 in doubt"));
            replicas().all(|index| has_alarm(index) == (doubt == Doubt::Raised))
        });
    }
}

#[test]
fn a_trusted_replica_is_not_current_by_the_word_of_doubted_peers() {
    let mut bench = Bench::new();
    let old = [1, 2].map(|index| bench.disks[index].clone());
    bench.wait(200);
    bench.connect_only(&[1, 2, 3, 4]);
    bench.advance(0, A, 0);
    bench.wait(20);
    bench.silence_writers();
    (1..).zip(old).for_each(|(index, disk)| bench.restore(index, disk));
    bench.held.clear();
    bench.connect_only(&[0, 1, 2]);
    bench.wait(6000);
    assert!(bench.record(0, A).saved_count() < bench.record(4, A).saved_count());
    let lag_ms = bench.status(0).lag_ms;
    assert!(lag_ms.is_none_or(|lag| lag >= 6000), "it has missed an update, and lags by {lag_ms:?} ms");

    bench.pass_only(|_, to, _| to != Address::Client(9));
    let body = Body::Request(Request::Inquire(quorum::Inquiry::Outlook { run: 0, read: 0 }));
    bench.replicas[0].as_mut().unwrap().receive(
        bench.now,
        Address::Client(9),
        Message { id: 0, head: HEAD, body },
    );
    bench.deliver();
    let Some((.., Message { body: Body::Answer(Answer::Insight(quorum::Insight::Outlook(outlook))), .. })) =
        bench.held.pop()
    else {
        panic!("no outlook")
    };
    assert!(outlook.cover.is_none_or(|cover| cover.age_ms >= 5000), "{:?}", outlook.cover);
}

#[test]
fn a_commitment_on_the_chain_raises_it_only_if_three_trusted_replicas_lack_that() {
    for (number, is_lacked) in [(1, false), (2, true)] {
        let mut bench = Bench::new();
        bench.connect_only(&[0, 1, 2]);
        bench.advance(0, A, 1);
        bench.silence_writers();
        bench.pass_only(|_, _, message| !matches!(message.body, Body::Request(Request::Changes(_))));
        assert!(bench.record(4, A).lacks_commitment(1));
        bench.replicas[4].as_mut().unwrap().weigh_commitment(A, number);
        bench.wait(1000);
        assert_eq!([A, B].map(|id| bench.record(4, id).is_in_doubt()), [is_lacked; 2]);
        assert!(bench.status(4).recovery.behind.is_none());
    }
}
