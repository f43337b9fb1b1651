//! Refunds that must wait, and those that must not.

use anyhow::{Result, ensure};
use channel::{Direction, Htlc, Preimage};
use serde_json::json;

use crate::{
    channels::{EXPIRY, htlc},
    lightningd::Node,
    losses::PREIMAGE,
    wire::A_WHILE,
};

pub fn a_forward_whose_record_is_gone_holds_its_refund(node: &mut Node) -> Result<()> {
    let (up, [down]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(up)?;
    let (incoming, _) = node.forward(up, down, PREIMAGE)?;
    node.database.lock().forwards[0]["in_channel"] = json!("its id before a splice");
    node.force_close(down, "protocol")?;
    let refund = node.order_refund(up, incoming).hear_within(5 * A_WHILE);
    ensure!(refund.is_none(), "the payer is refunded, and the payee can still claim");
    Ok(())
}

pub fn a_payment_to_the_node_is_refunded_without_a_majority(node: &mut Node) -> Result<()> {
    let (up, [_]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(up)?;
    let (own, forward) = (node.receive(up, PREIMAGE)?, node.receive(up, Preimage([8; 32]))?);
    node.stop_replicas(3)?;
    node.start()?;
    node.replay(up, own, json!({ "total_msat": 1 }))?;
    node.connect(up)?;
    node.try_refund(up, forward)?;
    ensure!(node.order_refund(up, own).hear().is_ok(), "the refund is held");
    Ok(())
}

pub fn a_small_forward_is_given_up_though_its_close_never_confirms(node: &mut Node) -> Result<()> {
    let [up, down] = node.start_with()?;
    let incoming = node.receive(up, PREIMAGE)?;
    node.commit(down, |row| row.add(Htlc { amount_msat: 2_000_000, ..htlc(Direction::Offered, PREIMAGE) }))?;
    node.force_close(down, "protocol")?;
    node.await_freeze(down)?;
    node.connect(up)?;
    node.try_refund(up, incoming)?;
    node.database.lock().height = EXPIRY - 3;
    node.hook("block_added", json!({}))?;
    ensure!(node.channeld(up).master.daemon.hear().is_ok(), "the refund is held");
    Ok(())
}

pub fn a_channel_that_was_never_funded_owes_nothing(node: &mut Node) -> Result<()> {
    let [up] = node.start_with()?;
    let down = node.open_with(rand::random(), |row| row.params.holder_is_funder = true)?;
    let (incoming, _) = node.forward(up, down, PREIMAGE)?;
    node.forget(down)?;
    node.try_refund(up, incoming)?;
    let closed = json!({ "channel_id": node.row(down).id().to_string(), "funding_withheld": true });
    node.database.lock().closed.push(closed);
    node.hook("block_added", json!({}))?;
    ensure!(node.channeld(up).master.daemon.hear().is_ok(), "the refund is held");
    Ok(())
}
