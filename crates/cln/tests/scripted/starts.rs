//! Starts that must be refused, and what must not stop a node.

use anyhow::{Result, ensure};
use bitcoin::constants::ChainHash;
use channel::Point;
use client::Writer;
use ldk_rig::local_cluster;
use quorumwatch_cln::protocol::{message, peer, short};
use serde_json::json;

use crate::{database::PEER, lightningd::Node, losses::PREIMAGE};

pub fn a_later_line_for_a_daemon_is_refused(node: &mut Node) -> Result<()> {
    node.database.lock().later_lines = "subdaemon=channeld:/usr/libexec/lightning_channeld\n";
    ensure!(node.refuses_to_start("subdaemon=channeld").is_ok(), "the node starts without a tap");
    Ok(())
}

pub fn a_first_start_fences_no_other_program(node: &mut Node) -> Result<()> {
    let other = Writer::connect_blocking(&::wire::ClientConfig::load(&node.bundle)?)?;
    other.confirm().wait()?;
    let is_refused = node.refuses_to_start("the cluster has another writer").is_ok();
    ensure!(
        is_refused && other.confirm().wait() != Err(client::Error::Fenced),
        "the running writer is fenced"
    );
    Ok(())
}

pub fn a_new_journal_hides_no_wrong_bundle(node: &mut Node) -> Result<()> {
    let [_] = node.start_with()?;
    node.kill();
    let is_refused = local_cluster::run(
        |_| {},
        |cluster, folder| {
            let mut moved = Node::new(cluster, folder.join("cln"))?;
            *moved.database.lock() = node.backup()?.database;
            moved.command(&["recover"])?;
            Ok(moved.refuses_to_start("bundle").is_ok())
        },
    )?;
    ensure!(is_refused, "the node takes its guarded channel for unguarded");
    Ok(())
}

pub fn a_stub_from_an_emergency_recovery_makes_no_state_old(node: &mut Node) -> Result<()> {
    node.start()?;
    let stub = node.add_unguarded()?;
    node.edit(stub, |row| row.is_stub = true);
    ensure!(node.start().is_ok(), "the newest state is called old");
    Ok(())
}

pub fn an_announcement_is_signed_after_a_start_without_a_majority(node: &mut Node) -> Result<()> {
    let [dbid] = node.start_with()?;
    node.stop_replicas(3)?;
    node.start()?;
    let params = node.row(dbid).params;
    let text = peer::announcement(ChainHash::REGTEST.to_bytes(), 1, Point([3; 33]), Point(PEER), &params);
    let request = message(4, &[&short(&[&[0; 258][..], &text.0].concat()), &PEER, &dbid.to_be_bytes()]);
    ensure!(node.signer().ask(request).is_ok(), "the whole node waits");
    Ok(())
}

pub fn json_that_only_the_node_accepts_stops_no_hook(node: &mut Node) -> Result<()> {
    let [up] = node.start_with()?;
    node.receive(up, PREIMAGE)?;
    let label = format!(r#"{{"label":"Zoe \ud83d","preimage":"{}"}}"#, hex::encode(PREIMAGE.0));
    let slip = r#"{"rpc_command":{"method":"fundchannel_start","params":{"channel_type":[12,22,]}}}"#;
    let is_answered = node.hook("quorumwatch-preimage", label).is_ok_and(|saved| saved["channels"] == 1)
        && node.hook("rpc_command", slip)?["return"]["error"].is_object()
        && node.hook("quorumwatch-channels", json!({}))?["channels"][0]["guarded"] == true;
    ensure!(is_answered, "a call has no answer");
    Ok(())
}

pub fn no_label_makes_a_hook_fail(node: &mut Node) -> Result<()> {
    let [up] = node.start_with()?;
    node.receive(up, PREIMAGE)?;
    let call =
        |key, label| format!(r#"{{"{key}":{{"label":"{label}","preimage":"{}"}}}}"#, hex::encode(PREIMAGE.0));
    for label in ["a\tb", "a\n\nb", "\x01", r"\q"] {
        ensure!(
            node.hook("invoice_payment", call("payment", label))?["result"] == "continue",
            "the node aborts"
        );
    }
    node.hook("invoice_payment", call("invoice_payment", "a\tb"))?;
    ensure!(node.record(up)?.preimages().any(|saved| saved == PREIMAGE), "the preimage is dropped");
    Ok(())
}
