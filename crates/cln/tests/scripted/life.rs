//! Openings, limits and closes.

use anyhow::{Context, Result, ensure};
use channel::{Direction, Htlc};
use quorumwatch_cln::protocol::message;

use crate::{channels::htlc, lightningd::Node, losses::PREIMAGE, wire::until};

fn frozen_number(node: &Node, dbid: u64) -> Result<Option<u64>> {
    Ok(node.await_freeze(dbid)?.current().and_then(|state| state.holder_number()))
}

pub fn a_close_is_at_the_commitment_that_the_node_has_stored(node: &mut Node) -> Result<()> {
    let [ours, clusters] = node.start_with()?;
    for dbid in [ours, clusters] {
        node.commit_unrevoked(dbid, |row| row.add(htlc(Direction::Received, PREIMAGE)))?;
    }
    node.force_close(ours, "user")?;
    ensure!(frozen_number(node, ours)? == Some(1));
    node.start()?;
    node.order_close(clusters)?;
    ensure!(frozen_number(node, clusters)? == Some(1));
    Ok(())
}

pub fn a_commitment_over_the_limits_is_refused_before_it_is_stored(node: &mut Node) -> Result<()> {
    let [dbid] = node.start_with()?;
    let mut row = node.row(dbid);
    (0..31).for_each(|_| _ = row.add(Htlc { amount_msat: 1_000_000, ..htlc(Direction::Received, PREIMAGE) }));
    row.advance();
    ensure!(
        row.validate(&mut node.channeld(dbid).signer).is_err(),
        "the node stores what the cluster will refuse"
    );
    node.await_order("disconnect")?;
    ensure!(frozen_number(node, dbid)? == Some(0));
    Ok(())
}

pub fn only_the_operators_close_is_an_order(node: &mut Node) -> Result<()> {
    for (dbid, cause) in node.start_with::<3>()?.into_iter().zip(["user", "protocol", "local"]) {
        node.force_close(dbid, cause)?;
        let seal = node.await_freeze(dbid)?.seal.clone().context("no seal")?;
        ensure!(seal.intent.is_unasked() == (cause != "user"), "{cause}");
    }
    Ok(())
}

pub fn an_order_outlasts_a_command_that_fails(node: &mut Node) -> Result<()> {
    let [dbid] = node.start_with()?;
    node.database.lock().fails = "listpeerchannels";
    node.force_close(dbid, "user")?;
    node.await_warning("cannot tell whether the close")?;
    node.database.lock().fails = "";
    ensure!(!node.await_freeze(dbid)?.seal.clone().context("no seal")?.intent.is_unasked());
    Ok(())
}

pub fn a_splice_never_reaches_channeld(node: &mut Node) -> Result<()> {
    let (old, [guarded]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(old)?;
    for (dbid, heard) in [(old, 80), (guarded, 74)] {
        let channeld = node.channeld(dbid);
        ensure!(channeld.peer.tell(message(80, &[&[0; 32]]))?[..2] == [0, heard]);
    }
    Ok(())
}

pub fn a_peer_cannot_open_a_second_channel_with_the_same_id(node: &mut Node) -> Result<()> {
    let (old, [guarded]) = (node.add_unguarded()?, node.start_with()?);
    for dbid in [old, guarded] {
        ensure!(node.open(node.row(dbid).params.funding.txid).is_err());
    }
    node.receive(guarded, PREIMAGE)?;
    node.start()
}

pub fn an_opening_that_a_crash_has_ended_leaves_its_row_free(node: &mut Node) -> Result<()> {
    let [first] = node.start_with()?;
    let id = node.cluster_id(first)?;
    node.database.lock().rows.clear();
    ensure!(node.start_with()? == [first]);
    until("its close", || node.operator.read(id).wait().is_ok_and(|record| record.is_closing()))?;
    node.start()?;
    node.connect(first)?;
    node.receive(first, PREIMAGE).map(drop)
}
