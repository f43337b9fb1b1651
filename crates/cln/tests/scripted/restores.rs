//! What a node does with the HTLCs of a database that the world has moved on from.

use anyhow::{Context, Result, ensure};
use channel::{Direction, Side};
use quorumwatch_cln::protocol::{daemon, message};
use serde_json::json;

use crate::{
    channels::{htlc, missing, offer},
    lightningd::Node,
    losses::PREIMAGE,
    unguarded::recover,
    wire::A_WHILE,
};

fn is_called_old(node: &mut Node) -> Result<bool> {
    match node.start() {
        Err(said) if said.to_string().contains("the node's state is old") => Ok(true),
        started => started.map(|()| false),
    }
}

pub fn mine_until_pruned(node: &mut Node, dbid: u64) -> Result<()> {
    let id = node.cluster_id(dbid)?;
    while !node.operator.read(id).wait().is_ok_and(|record| record.pruned) {
        ensure!(node.cluster.chain().mine(11)?.height < 3_000, "the channel is never pruned");
        node.mine()?;
    }
    Ok(())
}

pub fn a_backup_that_lacks_only_a_refund_is_old(node: &mut Node) -> Result<()> {
    let [up] = node.start_with()?;
    let (incoming, backup) = (node.receive(up, PREIMAGE)?, node.backup()?);
    node.edit(up, |row| (row.remove(incoming, Side::Counterparty), row.advance()));
    node.row(up).sign(&mut node.channeld(up).signer)?;
    node.restore(&backup)?;
    ensure!(is_called_old(node)?, "the node may forward what it has refunded");
    Ok(())
}

pub fn a_recovery_forwards_nothing_that_was_refunded(node: &mut Node) -> Result<()> {
    let [up] = node.start_with()?;
    let (incoming, backup) = (node.receive(up, PREIMAGE)?, node.backup()?);
    node.commit(up, |row| row.remove(incoming, Side::Counterparty))?;
    recover(node, &backup)?;
    let down = node.open(rand::random())?;
    let master = &mut node.channeld(down).master;
    master.outer.send(offer(PREIMAGE));
    let is_declined = master.daemon.hear_within(5 * A_WHILE).is_none();
    let pays_no_invoice = node.replay(up, incoming, json!({ "total_msat": 1 }))?["result"] == "fail";
    ensure!(is_declined && pays_no_invoice, "the node acts on an HTLC that it has refunded");
    Ok(())
}

/// Returns the unguarded channel and the id of an HTLC there, whose paid forward the database lacks.
fn recover_from_before_a_paid_forward(node: &mut Node) -> Result<(u64, u64)> {
    let (up, [down]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(up)?;
    let (incoming, backup) = (node.receive(up, PREIMAGE)?, node.backup()?);
    let onward = node.pass_on(up, incoming, down, PREIMAGE)?;
    node.pay_onward(down, onward, PREIMAGE)?;
    recover(node, &backup).map(|()| (up, incoming))
}

pub fn a_recovered_node_settles_a_forward_that_was_paid(node: &mut Node) -> Result<()> {
    let (up, incoming) = recover_from_before_a_paid_forward(node)?;
    let database = node.database.clone();
    std::thread::spawn(move || {
        std::thread::sleep(2 * A_WHILE);
        database.lock().rows.entry(up).and_modify(|row| row.is_reestablished = true);
    });
    let is_settled = node.replay(up, incoming, json!({ "short_channel_id": "2" }))?["payment_key"]
        == hex::encode(PREIMAGE.0);
    ensure!(!is_settled || node.row(up).is_reestablished, "the node may publish a revoked commitment");
    ensure!(is_settled, "the node lacks the preimage, and pays no fee for a close");
    Ok(())
}

/// The node bumps a close only for an HTLC whose preimage it has, so a bare `close` gets no fee.
pub fn a_close_to_claim_what_the_node_has_failed_is_paid_for(node: &mut Node) -> Result<()> {
    let (up, incoming) = recover_from_before_a_paid_forward(node)?;
    node.connect(up)?;
    node.edit(up, |row| row.is_reestablished = true);
    node.order_refund(up, incoming);
    node.await_order("close")?;
    node.edit(up, |row| row.closed_by = Some("user"));
    let address = node.cluster.layout().sweep_address.to_string();
    let coin = json!({
        "txid": "11".repeat(32), "output": 0, "amount_msat": 50_000_000, "status": "confirmed", "reserved": false,
        "scriptpubkey": format!("0014{}", "22".repeat(20)), "address": address,
    });
    node.database.lock().coins.push(coin);
    node.sign_our_commitment(up)?;
    node.await_order("signpsbt")?;
    let (close, child) = (node.row(up).tx, node.database.lock().to_sign.clone().context("no child")?);
    ensure!(child.unsigned_tx.input.iter().any(|input| input.previous_output.txid == close.compute_txid()));
    let vbytes = close.vsize() + child.unsigned_tx.vsize() + (224 + 226) / 4;
    ensure!((30..33).contains(&(child.fee()?.to_sat() / vbytes as u64)), "it pays {}", child.fee()?);
    Ok(())
}

pub fn a_payment_that_was_paid_is_not_failed_after_pruning(node: &mut Node) -> Result<()> {
    let [down] = node.start_with()?;
    let id = node.commit(down, |row| row.add(htlc(Direction::Offered, PREIMAGE)))?;
    node.channeld(down).peer.tell(message(130, &[&[0; 40], &PREIMAGE.0]))?;
    node.commit_unrevoked(down, |row| row.remove(id, Side::Counterparty))?;
    // It has paid the peer, while ours still lists the HTLC.
    node.publish_peers_commitment(down)?;
    node.kill();
    mine_until_pruned(node, down)?;
    node.start()?;
    let mut onchaind = node.onchaind(down)?;
    onchaind.daemon.send(missing(PREIMAGE));
    ensure!(onchaind.outer.hear()? == daemon::found_preimage(PREIMAGE), "a paid payment reads as failed");
    Ok(())
}

/// Whether a backup is refused that has a payment pending, which was settled before the close.
fn is_old_after_pruning(node: &mut Node, closer: Side) -> Result<bool> {
    let [down] = node.start_with()?;
    let (id, backup) =
        (node.commit(down, |row| row.add(htlc(Direction::Offered, PREIMAGE)))?, node.backup()?);
    node.pay_onward(down, id, PREIMAGE)?;
    match closer {
        Side::Holder => node.force_close(down, "user")?,
        Side::Counterparty => node.publish_peers_commitment(down)?,
    }
    mine_until_pruned(node, down)?;
    node.restore(&backup)?;
    is_called_old(node)
}

pub fn our_pruned_close_shows_a_backup_to_be_old(node: &mut Node) -> Result<()> {
    ensure!(is_old_after_pruning(node, Side::Holder)?, "a paid payment will read as failed");
    Ok(())
}

pub fn a_peers_pruned_close_shows_a_backup_to_be_old(node: &mut Node) -> Result<()> {
    ensure!(is_old_after_pruning(node, Side::Counterparty)?, "a paid payment will read as failed");
    Ok(())
}

pub fn a_peers_pruned_close_leaves_the_newest_database_level(node: &mut Node) -> Result<()> {
    let [down] = node.start_with()?;
    node.commit(down, |row| row.add(htlc(Direction::Offered, PREIMAGE)))?;
    node.publish_peers_commitment(down)?;
    node.kill();
    mine_until_pruned(node, down)?;
    node.start()
}
