//! The seal on `hsm_secret`, and leaving the connector.

use std::fs;

use anyhow::{Result, ensure};
use serde_json::json;

use crate::{
    lightningd::{Node, SECRET},
    losses::PREIMAGE,
    restores::mine_until_pruned,
    wire::PATIENCE,
};

/// By the stock signer's reading: after 32 zeros comes a mnemonic, unless the length is that of an encrypted secret.
fn is_sealed(node: &Node) -> Result<bool> {
    let contents = fs::read(node.home.join("hsm_secret"))?;
    ensure!(contents.ends_with(&SECRET), "the secret is lost");
    Ok(contents.len() == 128 + SECRET.len()
        && contents.starts_with(&[&[0; 32][..], b"quorumwatch "].concat()))
}

fn cannot_leave(node: &mut Node, cause: &str) -> Result<()> {
    let said = node.hook("quorumwatch-leave", json!({})).err().map(|said| said.to_string());
    ensure!(
        said.as_ref().is_some_and(|said| said.contains(cause)) && is_sealed(node)?,
        "{said:?} lacks {cause:?}"
    );
    Ok(())
}

pub fn the_secret_is_sealed_before_an_opening_and_read_plain(node: &mut Node) -> Result<()> {
    for _ in 0..2 {
        node.launch()?;
        ensure!(node.await_turn(PATIENCE)? == SECRET, "the node has another identity");
        node.start_plugin()?;
        ensure!(is_sealed(node)?, "a start without the connector would meet its peers");
        ensure!(node.home.join("quorumwatch/hsm_secret").symlink_metadata().is_err(), "a copy is left");
    }
    Ok(())
}

pub fn a_node_whose_secret_cannot_be_sealed_does_not_start(node: &mut Node) -> Result<()> {
    fs::create_dir(node.home.join(".hsm_secret.new"))?;
    node.refuses_to_start("cannot seal hsm_secret")?;
    ensure!(fs::read(node.home.join("hsm_secret"))? == SECRET);
    Ok(())
}

pub fn a_node_leaves_once_its_closes_are_buried_and_can_come_back(node: &mut Node) -> Result<()> {
    let [dbid] = node.start_with()?;
    node.receive(dbid, PREIMAGE)?;
    cannot_leave(node, "is guarded")?;
    node.forget(dbid)?;
    let row = node.database.lock().rows.remove(&dbid);
    cannot_leave(node, "wait until its close is buried")?;
    node.database.lock().rows.extend(row.map(|row| (dbid, row)));
    mine_until_pruned(node, dbid)?;
    cannot_leave(node, "is guarded")?;
    node.database.lock().rows.clear();
    node.hook("quorumwatch-leave", json!({}))?;
    ensure!(fs::read(node.home.join("hsm_secret"))? == SECRET);
    ensure!(node.open(rand::random()).is_err(), "a guarded channel is opened with no seal");

    node.kill();
    let stock = node.add_unguarded()?;
    let [again] = node.start_with()?;
    let channels = node.hook("quorumwatch-channels", json!({}))?["channels"].take();
    let is_guarded = |dbid: u64| channels[dbid as usize - 1]["guarded"] == true;
    ensure!(is_sealed(node)? && !is_guarded(stock) && is_guarded(again));
    Ok(())
}
