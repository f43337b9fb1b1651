//! An old database beside a cluster that is behind.

use std::fs;

use anyhow::{Context, Result, ensure};
use channel::tx;
use ldk_rig::local_cluster;
use quorumwatch_cln::{
    protocol::{daemon, hsm, message},
    signer::stranded::is_behind,
};
use serde_json::{Value, json};

use crate::{
    channels::{CHANNELD, offer},
    journal::announce,
    lightningd::{Backup, Node},
    losses::PREIMAGE,
    old_state::roll_the_cluster_back,
    wire::{A_WHILE, PATIENCE, until},
};

const WITHOUT_CLUSTER: [&str; 2] = ["recover", "--without-cluster"];

/// Returns an unguarded channel, a guarded one, and a backup that is as old as the cluster.
fn prove_the_cluster_behind(node: &mut Node) -> Result<([u64; 2], Backup)> {
    let unguarded = node.add_unguarded()?;
    let (guarded, old, _) = roll_the_cluster_back(node)?;
    node.cluster_id(guarded)?;
    *node.database.lock() = old.database.clone();
    node.refuses_to_start("the node's state is old")?;
    let runtime = tokio::runtime::Runtime::new()?;
    until("the proof", || runtime.block_on(is_behind(&node.operator)))?;
    Ok(([unguarded, guarded], old))
}

fn refuses(node: &Node, command: &[&str], cause: &str) -> Result<()> {
    let said = node.command(command).err().with_context(|| format!("{command:?} has passed"))?.to_string();
    ensure!(said.contains(cause), "{said:?} lacks {cause:?}");
    Ok(())
}

fn judge_close(node: &mut Node) -> Result<Value> {
    node.hook("rpc_command", json!({ "rpc_command": { "method": "close", "params": [] } }))
}

fn leaves_each_to_its_peer(node: &mut Node, channels: [u64; 2]) -> Result<()> {
    for dbid in channels {
        ensure!(
            node.sign_our_commitment(dbid)? == hsm::reply::close_signature(hsm::FALSE_SIGNATURE),
            "the whole channel is lost: a commitment that may be revoked is signed"
        );
        node.connect(dbid)?;
        let asked = node.channeld(dbid).peer.outer.hear_within(20 * A_WHILE);
        ensure!(asked.is_some_and(|error| error[..2] == [0, 17]), "the peer is not asked to close");
    }
    let secret = node.client(channels[0], CHANNELD)?.ask(message(40, &[&0u64.to_be_bytes()]));
    ensure!(secret.is_err(), "the whole channel is lost: a commitment that may be published is revoked");
    Ok(())
}

pub fn a_node_starts_for_its_wallet_and_leaves_once_its_channels_are_gone(node: &mut Node) -> Result<()> {
    let (channels, _) = prove_the_cluster_behind(node)?;
    refuses(node, &["recover"], "--without-cluster")?;
    node.command(&WITHOUT_CLUSTER)?;
    node.start()?;
    leaves_each_to_its_peer(node, channels)?;
    node.force_close(channels[1], "user")?;
    node.cluster.chain().mine(1)?;
    let funding = tx::funding_outpoint(&node.row(channels[1]).params);
    ensure!(node.cluster.chain().spenders(&[funding])? == [None], "a revoked commitment is published");

    node.stop_replicas(5)?;
    node.start()?;
    for dbid in channels.into_iter().rev() {
        ensure!(node.hook("quorumwatch-leave", json!({})).is_err(), "the stock signer gets an old channel");
        node.database.lock().rows.remove(&dbid);
    }
    (0..2).try_for_each(|_| node.hook("quorumwatch-leave", json!({})).map(drop))?;
    ensure!(fs::read(node.home.join("hsm_secret"))? == crate::lightningd::SECRET);
    Ok(())
}

pub fn a_node_that_has_left_forwards_freely_under_a_new_cluster(node: &mut Node) -> Result<()> {
    prove_the_cluster_behind(node)?;
    node.command(&WITHOUT_CLUSTER)?;
    node.start()?;
    node.database.lock().rows.clear();
    node.hook("quorumwatch-leave", json!({}))?;
    node.kill();
    node.stop_replicas(5)?;
    let stock = node.add_unguarded()?;

    let is_forwarded = local_cluster::run(
        |_| {},
        |cluster, folder| {
            let Node { cluster, bundle, operator, .. } = Node::new(cluster, folder.join("unused"))?;
            (node.cluster, node.bundle, node.operator) = (cluster, bundle, operator);
            crate::standby::set_up(node, &[])?;
            let [guarded] = node.start_with()?;
            node.connect(stock)?;
            node.receive(stock, PREIMAGE)?;
            let master = &mut node.channeld(guarded).master;
            master.outer.send(offer(PREIMAGE));
            let (mut passed, mut refusal) = (None, None);
            until("the verdict", || {
                (passed, refusal) = (master.daemon.hear_within(A_WHILE), master.outer.hear_within(A_WHILE));
                passed.is_some() || refusal.is_some()
            })?;
            let refusal = String::from_utf8_lossy(refusal.as_deref().unwrap_or_default());
            ensure!(passed.is_some() || refusal.contains("may be out of date"), "{refusal}");
            Ok(passed.is_some())
        },
    )?;
    open_bug::expect_failure!("cln-comes-back-as-recovered", u8::from(is_forwarded), right: 1, today: 0);
    Ok(())
}

pub fn no_folder_lets_it_sign_or_revoke_a_commitment(node: &mut Node) -> Result<()> {
    let (channels, old) = prove_the_cluster_behind(node)?;
    for notes in [old.notes, None] {
        node.restore(&Backup { database: old.database.clone(), notes })?;
        node.command(&WITHOUT_CLUSTER)?;
        node.start()?;
        leaves_each_to_its_peer(node, channels)?;
    }
    // Each of the two keeps the order alone.
    node.kill();
    *node.database.lock() = old.database;
    node.start()?;
    leaves_each_to_its_peer(node, channels)?;
    node.restore(&Backup { notes: None, ..node.backup()? })?;
    node.start()?;
    leaves_each_to_its_peer(node, channels)?;

    // With no cluster to tell of it, a preimage comes from the close itself.
    let mut onchaind = node.onchaind(channels[1])?;
    onchaind.daemon.send(daemon::found_preimage(PREIMAGE));
    ensure!(onchaind.outer.hear()? == daemon::found_preimage(PREIMAGE));
    Ok(())
}

pub fn it_waits_for_no_announcement_and_takes_no_close(node: &mut Node) -> Result<()> {
    let ([_, guarded], old) = prove_the_cluster_behind(node)?;
    node.restore(&Backup { notes: None, ..old })?;
    node.command(&WITHOUT_CLUSTER)?;
    node.launch()?;
    node.await_turn(PATIENCE)?;
    announce(node, guarded, &node.row(guarded)).context("the whole node waits")?;
    node.start_plugin()?;
    ensure!(judge_close(node)?["return"]["error"].is_object(), "the peer may never be asked to close");
    Ok(())
}

pub fn a_start_that_needs_a_cluster_which_is_behind_says_what_to_do(node: &mut Node) -> Result<()> {
    let (_, old, _) = roll_the_cluster_back(node)?;
    *node.database.lock() = old.database.clone();
    // Nothing has shown the cluster to be behind yet.
    node.command(&["recover"])?;
    node.refuses_to_start("--without-cluster")?;
    node.restore(&Backup { notes: None, ..old })?;
    node.refuses_to_start("--without-cluster")
}

pub fn no_node_is_stranded_beside_a_cluster_that_may_serve(node: &mut Node) -> Result<()> {
    let [dbid] = node.start_with()?;
    node.kill();
    refuses(node, &WITHOUT_CLUSTER, "no majority says")?;
    node.stop_replicas(3)?;
    refuses(node, &WITHOUT_CLUSTER, "no majority says")?;
    node.start_replicas(3)?;
    node.start()?;
    ensure!(judge_close(node)?["result"] == "continue");
    node.connect(dbid)?;
    node.receive(dbid, PREIMAGE).map(drop)
}
