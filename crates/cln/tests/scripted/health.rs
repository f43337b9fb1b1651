//! What the operator sees of the node's troubles, and of its channels' names.

use std::{
    io::{Read, Write},
    net::{Ipv4Addr, SocketAddr, TcpStream},
};

use anyhow::{Result, ensure};
use channel::{ChannelId, Point};
use quorum::Trouble;
use quorumwatch_cln::protocol::message;
use serde_json::json;

use crate::{channels::offer, database::PEER, lightningd::Node, losses::PREIMAGE, wire::until};

struct Metrics(SocketAddr);

impl Metrics {
    /// At a loopback address that no other test has.
    fn of(node: &Node) -> Self {
        let [a, b] = rand::random::<[u8; 2]>();
        let address = SocketAddr::from((Ipv4Addr::new(127, a | 128, b, 2), 9772));
        node.database.lock().later_lines = format!("quorumwatch-metrics={address}\n").leak();
        Self(address)
    }

    fn read(&self, name: &str) -> Option<f64> {
        let (mut socket, mut page) = (TcpStream::connect(self.0).ok()?, String::new());
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").ok()?;
        socket.read_to_string(&mut page).ok()?;
        page.lines().find_map(|line| line.strip_prefix(&format!("quorumwatch_cln_{name} "))?.parse().ok())
    }
}

impl Node {
    pub fn shows(&self, trouble: Trouble) -> bool {
        let reports = self.cluster.observer().nodes_of(0).wait().unwrap_or_default();
        reports.iter().any(|report| report.node == self.operator.node() && report.troubles.contains(&trouble))
    }

    pub fn await_warning(&mut self, words: &str) -> Result<()> {
        until(words, || {
            _ = self.hook("block_added", json!({}));
            self.log.iter().any(|line| line["level"] == "warn" && line["message"].to_string().contains(words))
        })
    }
}

pub fn a_hung_node_is_reported(node: &mut Node) -> Result<()> {
    let metrics = Metrics::of(node);
    let [_] = node.start_with()?;
    ensure!(!node.shows(Trouble::Hung) && metrics.read("open_channels") == Some(1.0));
    let stuck = node.database.lock();
    until("the report", || node.shows(Trouble::Hung))?;
    ensure!(metrics.read("node_silent_seconds") >= Some(15.0));
    drop(stuck);
    node.await_warning("the node is hung")?;
    ensure!(node.said().contains("the node is hung"));
    until("the recovery", || metrics.read("node_silent_seconds").is_some_and(|seconds| seconds < 15.0))
}

pub fn the_signer_ends_with_the_stock_one(node: &mut Node) -> Result<()> {
    node.start()?;
    node.kill_stock_hsmd()?;
    until("the signer to stop", || node.has_stopped())?;
    ensure!(node.said().contains("the stock hsmd has ended"), "{}", node.said());
    Ok(())
}

pub fn a_lost_majority_is_reported(node: &mut Node) -> Result<()> {
    let metrics = Metrics::of(node);
    node.start()?;
    until("a majority", || metrics.read("has_majority") == Some(1.0))?;
    node.stop_replicas(3)?;
    node.await_warning("no majority")?;
    ensure!(metrics.read("has_majority") == Some(0.0));
    node.start_replicas(3)?;
    until("its return", || metrics.read("has_majority") == Some(1.0))
}

pub fn a_declined_forward_is_reported(node: &mut Node) -> Result<()> {
    let metrics = Metrics::of(node);
    let [up, down] = node.start_with()?;
    node.receive(up, PREIMAGE)?;
    node.force_close(up, "protocol")?;
    ensure!(!node.shows(Trouble::Declining) && metrics.read("declined_forwards_total") == Some(0.0));
    node.channeld(down).master.outer.ask(offer(PREIMAGE))?;
    node.await_warning("its incoming channel is closing")?;
    ensure!(metrics.read("declined_forwards_total") == Some(1.0));
    until("the report", || node.shows(Trouble::Declining))
}

pub fn the_cluster_has_a_channels_peer_and_short_id_through_updates_and_a_reorg(
    node: &mut Node,
) -> Result<()> {
    let [dbid] = node.start_with()?;
    let await_label = |node: &Node, short_id: Option<u64>| {
        until("the label", || {
            let label = node.operator.list(ChannelId(0), 1).wait().ok().and_then(|page| page.first()?.label);
            label.is_some_and(|it| it.peer == Point(PEER) && it.short_id.map(|id| id.0.get()) == short_id)
        })
    };
    await_label(node, None)?;
    for short_id in [900u64 << 16, 800 << 16] {
        node.channeld(dbid).master.tell(message(1002, &[&[1], &short_id.to_be_bytes()]))?;
        await_label(node, Some(short_id))?;
    }
    let [up] = [node.open(rand::random())?];
    let (_, onward) = node.forward(up, dbid, PREIMAGE)?;
    node.commit(dbid, |row| row.remove(onward, channel::Side::Holder))?;
    node.commit(dbid, |_| ())?;
    node.kill();
    let record = node.record(dbid)?;
    ensure!(
        record.facts.is_sorted() && record.label().and_then(|it| it.short_id).is_some(),
        "{:?}",
        record.facts
    );
    Ok(())
}
