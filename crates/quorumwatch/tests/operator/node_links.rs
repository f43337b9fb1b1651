//! A node's links to the replicas.

use std::{thread, time::Duration};

use client::{Error, Writer};
use lab::Ports;

use crate::support::{Site, wait_until};

#[test]
fn the_gate_fails_while_the_node_reaches_only_three_replicas() {
    let site = Site::start();
    let (mut node, mut ports) = (site.cluster.node().unwrap(), Ports::default());
    for entry in &mut node.cluster.replicas[..2] {
        entry.address = ports.reserve().unwrap().into();
    }
    let writer = Writer::connect_blocking(&node).unwrap();
    wait_until("the margin to shrink", || {
        let shown = site.run("status").stdout;
        shown.contains("One more failure will stop it")
            && shown.contains("Replica 1 is not reached by the node")
    });
    site.run("status --wait 0").fails_with("not every replica was ready");
    drop(writer);
    assert!(site.run("status --wait 60").output().contains("2 more failures"));
}

#[test]
fn writers_that_were_fenced_do_not_push_out_their_successors_links() {
    let site = Site::start();
    let (mut fenced, mut writer) = (Vec::new(), site.writer());
    // Between them they would dial more connections than a replica keeps for the node.
    for _ in 0..17 {
        let earlier = std::mem::replace(&mut writer, site.writer());
        assert_eq!(earlier.confirm().wait(), Err(Error::Fenced));
        fenced.push(earlier);
    }
    let is_linked = || writer.link_errors().iter().all(Option::is_none);
    wait_until("every link", is_linked);
    for _ in 0..1000 {
        assert!(is_linked(), "{:?}", writer.link_errors());
        thread::sleep(Duration::from_millis(1));
    }
}
