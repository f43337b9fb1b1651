//! A node that reaches fewer replicas than the operator does.

use client::Writer;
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
