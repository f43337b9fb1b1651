//! Several nodes on one cluster.

use quorumwatch_trace::record::{Outcome, Request};
use quorumwatch_trace::report::Promise::{Durable, MajorityServes, MinorityRefuses};

use crate::busy;
use crate::record::*;

/// Node 0 saves all the while from 40 s to 60 s.
fn two_nodes() -> Record {
    let mut record = busy();
    record.run.header.nodes = 2;
    (1..40).for_each(|step| _ = record.save(0, 8 + step, 40_000.0 + 500.0 * step as f64));
    record
}

fn node_1_waits() -> Record {
    let mut record = two_nodes();
    record.save(1, 1, 40_000.0).done = 60_000.0;
    record
}

#[test]
fn the_saves_of_one_node_do_not_hide_the_stall_of_another() {
    let mut record = node_1_waits();
    let report = record.breaks(&[MajorityServes]);
    assert!(report.violations[0].contains("of node 1"));
    assert_eq!((report.node_wait_ms[0].max, report.other_nodes_wait_ms.p50), (2.0, 20_000.0));
    record.run.header.first_node_channels = 2;
    assert_eq!(record.breaks(&[]).stalls, []);
}

#[test]
fn only_a_nodes_own_restarts_excuse_its_stall() {
    let restarting = |whom: &[&str]| {
        let mut record = node_1_waits();
        for t in (41_000..60_000).step_by(4000) {
            whom.iter().for_each(|who| record.fault(t.into(), &format!(r#""op": "restart_client"{who}"#)));
        }
        record
    };
    let (other, own, all) = (r#", "node": 0"#, r#", "node": 1"#, "");
    restarting(&[other]).breaks(&[MajorityServes]);
    for whom in [&[own][..], &[all], &[own, other]] {
        assert_eq!(restarting(whom).breaks(&[]).stalls.len(), 1);
    }
}

#[test]
fn nodes_that_wait_together_make_one_stall() {
    let mut record = busy();
    record.run.header.nodes = 2;
    record.save(0, 9, 40_000.0).done = 43_000.0;
    record.save(1, 1, 41_000.0).done = 44_000.0;
    assert_eq!(record.breaks(&[]).stalls.iter().map(|stall| stall.ms).collect::<Vec<_>>(), [4000.0]);
}

#[test]
fn neither_the_work_nor_the_restarts_of_one_node_hide_the_lost_close_of_another() {
    let mut record = two_nodes();
    record.request(Request::Close, 1, 40_000.0, Outcome::Unfinished).done = 60_000.0;
    record.fault(59_000.0, r#""op": "restart_client", "node": 0"#);
    record.breaks(&[MinorityRefuses]);
}

#[test]
fn two_nodes_must_not_get_one_secret() {
    let mut record = two_nodes();
    let of_node_0 = record.client[0].secret;
    record.save(1, 1, 1000.0).secret = of_node_0;
    record.breaks(&[Durable]);
}
