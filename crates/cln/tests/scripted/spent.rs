//! A node whose cluster is gone for it, and whose guarded channels are spent.

use anyhow::{Result, ensure};
use channel::{Direction, Preimage};
use ldk_rig::{local_cluster, scene::resent};
use quorum::Decision;
use quorumwatch_cln::protocol::{daemon, message};

use crate::{
    channels::{EXPIRY, htlc, missing},
    lightningd::Node,
    losses::PREIMAGE,
    preimages::claim_on_chain,
    wire::A_WHILE,
};

const UNCLAIMED: Preimage = Preimage([8; 32]);

fn spend(node: &mut Node, dbid: u64) {
    node.kill();
    node.edit(dbid, |row| row.closed_by = Some("onchain"));
}

fn under_a_new_cluster(node: &Node, scene: impl FnOnce(&mut Node) -> Result<()>) -> Result<()> {
    local_cluster::run(
        |_| {},
        |cluster, folder| {
            let mut moved = Node::new(cluster, folder.join("cln"))?;
            *moved.database.lock() = node.backup()?.database;
            scene(&mut moved)
        },
    )
}

/// The payee claims one of the channel's two HTLCs, and `onchaind` misses both.
fn the_chain_ends_both(node: &mut Node, down: u64) -> Result<()> {
    node.database.lock().height = EXPIRY;
    let mut onchaind = claim_on_chain(node, down)?;
    onchaind.outer.hear()?;
    onchaind.daemon.send(missing(UNCLAIMED));
    onchaind.daemon.send(missing(PREIMAGE));
    ensure!(onchaind.outer.hear()? == daemon::found_preimage(PREIMAGE), "a payment is taken for failed");
    ensure!(onchaind.outer.hear_within(A_WHILE).is_none(), "an HTLC fails before its close is buried");
    let all_resolved = message(5011, &[]);
    onchaind.daemon.send(all_resolved.clone());
    ensure!([onchaind.outer.hear()?, onchaind.outer.hear()?] == [missing(UNCLAIMED), all_resolved]);
    Ok(())
}

pub fn a_removed_node_starts_without_its_cluster(node: &mut Node) -> Result<()> {
    let (unguarded, [guarded]) = (node.add_unguarded()?, node.start_with()?);
    spend(node, guarded);
    let removal = Decision::RemoveNode(node.operator.node());
    for replica in 0..5 {
        resent(|| node.cluster.observer().decide(replica, removal))?;
    }
    node.start()?;
    ensure!(
        node.log.iter().any(|line| line["message"].to_string().contains("a new bundle")),
        "{:?}",
        node.log
    );
    node.connect(unguarded)?;
    node.receive(unguarded, PREIMAGE).map(drop)
}

pub fn with_no_cluster_the_chain_ends_each_htlc(node: &mut Node) -> Result<()> {
    let [down] = node.start_with()?;
    for preimage in [PREIMAGE, UNCLAIMED] {
        node.commit(down, |row| row.add(htlc(Direction::Offered, preimage)))?;
    }
    spend(node, down);
    node.stop_replicas(5)?;
    node.start()?;
    the_chain_ends_both(node, down)
}

pub fn so_it_does_under_a_new_cluster_which_refunds_nothing(node: &mut Node) -> Result<()> {
    let (up, [down]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(up)?;
    let (incoming, _) = node.forward(up, down, UNCLAIMED)?;
    node.commit(down, |row| row.add(htlc(Direction::Offered, PREIMAGE)))?;
    spend(node, down);
    under_a_new_cluster(node, |moved| {
        moved.database.lock().height = EXPIRY;
        let [_] = moved.start_with()?;
        moved.start()?;
        moved.connect(up)?;
        moved.try_refund(up, incoming)?;
        the_chain_ends_both(moved, down)
    })
}

pub fn a_channel_binds_its_bundle_while_an_htlc_can_be_claimed(node: &mut Node) -> Result<()> {
    let [up] = node.start_with()?;
    node.receive(up, PREIMAGE)?;
    spend(node, up);
    under_a_new_cluster(node, |moved| {
        moved.refuses_to_start("opened with another bundle")?;
        moved.database.lock().height = EXPIRY;
        moved.command(&["takeover"])?;
        moved.start()
    })
}

/// Only the old cluster can tell that it has failed, so a new one would hold its refund until the payer closes.
pub fn so_it_does_while_a_forward_can_be_refunded(node: &mut Node) -> Result<()> {
    let (up, [down]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(up)?;
    node.forward(up, down, UNCLAIMED)?;
    spend(node, down);
    under_a_new_cluster(node, |moved| {
        moved.refuses_to_start("opened with another bundle")?;
        let height = std::mem::replace(&mut moved.database.lock().height, EXPIRY);
        moved.command(&["takeover"])?;
        moved.start()?;
        // As for a new payment with that hash, which must not stop a node that has moved.
        moved.database.lock().height = height;
        moved.start()
    })
}
