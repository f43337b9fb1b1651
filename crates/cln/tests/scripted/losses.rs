//! Ways in which a node with a current database would lose money.

use anyhow::{Context, Result, ensure};
use bitcoin::Psbt;
use channel::{Direction, Preimage, Side, tx};
use quorumwatch_cln::protocol::{daemon, message};
use serde_json::json;
use trace::Op;

use crate::{
    channels::{EXPIRY, ONWARD_EXPIRY, htlc, long, missing, offer},
    database::{Fate, PEER, failure},
    lightningd::Node,
    unguarded::declines,
    wire::{A_WHILE, until},
};

pub const PREIMAGE: Preimage = Preimage([7; 32]);

/// Each HTLC's preimage comes by another way.
pub fn a_paid_htlc_is_collected_after_the_node_has_died(node: &mut Node) -> Result<()> {
    let [up, down] = node.start_with()?;
    let preimages = [1, 2, 3, 4, 5, 6].map(|byte| Preimage([byte; 32]));
    let [forwarded, settled, invoiced, held, reconnected, on_chain] = preimages;
    let (_, onward) = node.forward(up, down, forwarded)?;
    node.pay_onward(down, onward, forwarded)?;
    preimages[1..].iter().try_for_each(|preimage| node.receive(up, *preimage).map(drop))?;

    node.channeld(up).master.tell(message(1005, &[&1u64.to_be_bytes(), &settled.0]))?;
    node.hook("invoice_payment", json!({ "invoice_payment": { "preimage": hex::encode(invoiced.0) } }))?;
    node.hook("quorumwatch-preimage", json!([hex::encode(held.0)]))?;
    node.decide(up, 4, Fate::Settled(reconnected));
    node.connect(up)?;
    node.force_close(up, "local")?;
    node.await_freeze(up)?;
    node.onchaind(up)?.tell(daemon::known_preimage(on_chain))?;
    // This one alone is saved while its message goes on.
    node.mine()?;
    node.kill();
    node.collects(&preimages, EXPIRY)
}

/// The node learns of the close only from the chain, and does not recognise it.
pub fn a_refund_waits_until_its_forward_has_failed_on_chain(node: &mut Node) -> Result<()> {
    let [up, down] = node.start_with()?;
    let (incoming, _) = node.forward(up, down, PREIMAGE)?;
    node.onchaind(down)?;
    node.try_refund(up, incoming)?;
    node.order_close(down)?;
    loop {
        node.mine()?;
        let height = node.database.lock().height;
        if let Some(order) = node.channeld(up).master.daemon.hear_within(A_WHILE / 5) {
            ensure!(
                order == message(1006, &[&failure(incoming)]) && height >= ONWARD_EXPIRY + 6,
                "at {height}"
            );
            return Ok(());
        }
        ensure!(height < EXPIRY, "the payer is not refunded");
    }
}

pub fn a_refund_waits_while_the_cluster_is_unheard(node: &mut Node) -> Result<()> {
    let (up, [down]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(up)?;
    let (incoming, _) = node.forward(up, down, PREIMAGE)?;
    (0..3).try_for_each(|replica| node.cluster.apply(&Op::Kill { replica }))?;
    node.start()?;
    node.connect(up)?;
    node.try_refund(up, incoming)?;
    let fresh = node.receive(up, Preimage([8; 32]))?;
    node.order_refund(up, fresh).hear().map(drop)
}

pub fn a_refund_whose_forward_is_paid_is_claimed_instead(node: &mut Node) -> Result<()> {
    let [up, down] = node.start_with()?;
    let (incoming, _) = node.forward(up, down, PREIMAGE)?;
    node.kill();
    node.order_close(down)?;
    node.start()?;
    node.connect(up)?;
    node.try_refund(up, incoming)?;
    node.hook("quorumwatch-preimage", json!([hex::encode(PREIMAGE.0)]))?;
    node.await_freeze(up)?;
    node.collects(&[PREIMAGE], EXPIRY)
}

pub fn a_payment_that_onchaind_misses_is_not_taken_for_failed(node: &mut Node) -> Result<()> {
    let [down] = node.start_with()?;
    node.commit(down, |row| row.add(htlc(Direction::Offered, PREIMAGE)))?;
    let (pending, trimmed) = (Preimage([8; 32]), Preimage([9; 32]));
    node.commit(down, |row| row.add(htlc(Direction::Offered, pending)))?;
    node.channeld(down).peer.tell(message(130, &[&[0; 40], &PREIMAGE.0]))?;
    node.force_close(down, "local")?;
    let mut onchaind = node.onchaind(down)?;
    for (preimage, told) in [(PREIMAGE, daemon::found_preimage(PREIMAGE)), (trimmed, missing(trimmed))] {
        onchaind.daemon.send(missing(preimage));
        ensure!(onchaind.outer.hear()? == told, "the node takes a payment for failed that is paid");
    }
    onchaind.daemon.send(missing(pending));
    onchaind.daemon.send(message(5011, &[]));
    ensure!(onchaind.outer.hear_within(A_WHILE).is_none(), "the node gives up a payment that can be claimed");
    Ok(())
}

pub fn a_reused_hash_holds_up_no_other_refund(node: &mut Node) -> Result<()> {
    let [up, down, other] = node.start_with()?;
    let (true_one, _) = node.forward(up, down, PREIMAGE)?;
    let (elsewhere, onward) = node.forward(up, other, PREIMAGE)?;
    node.force_close(down, "protocol")?;
    node.commit(other, |row| row.remove(onward, Side::Holder))?;
    node.try_refund(up, true_one)?;
    let late = node.receive(up, PREIMAGE)?;
    for id in [elsewhere, late] {
        ensure!(node.order_refund(up, id).hear()? == message(1006, &[&failure(id)]));
    }
    Ok(())
}

pub fn an_unguarded_channel_is_given_the_preimage_that_the_node_missed(node: &mut Node) -> Result<()> {
    let (up, [down]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(up)?;
    node.forward(up, down, PREIMAGE)?;
    // The node never stores this, since no commitment follows.
    node.channeld(down).peer.tell(message(130, &[&[0; 40], &PREIMAGE.0]))?;
    node.force_close(down, "protocol")?;
    node.await_freeze(down)?;
    node.database.lock().height = EXPIRY - 18;
    node.hook("block_added", json!({}))?;
    node.await_order("close")?;
    ensure!(node.onchaind(up)?.daemon.hear()? == daemon::known_preimage(PREIMAGE));
    Ok(())
}

pub fn a_guarded_coin_is_reserved_and_never_reaches_the_stock_signer(node: &mut Node) -> Result<()> {
    let (old, [guarded]) = (node.add_unguarded()?, node.start_with()?);
    let row = node.row(guarded);
    let script = tx::to_remote_script(&row.params, Side::Holder).to_p2wsh().to_hex_string();
    let listed = json!({ "txid": "11".repeat(32), "output": 0, "scriptpubkey": script, "reserved": false });
    node.database.lock().coins.push(listed);
    node.onchaind(guarded)?;
    node.await_order("reserveinputs")?;

    let coins = [&[0, 1][..], &[0; 51], &[1], &guarded.to_be_bytes(), &PEER, &[0; 7]].concat();
    let psbt = long(&Psbt::from_unsigned_tx(row.tx)?.serialize());

    let claim = message(149, &[&PEER, &old.to_be_bytes(), &coins, &psbt]);
    let finished = Psbt::deserialize(&node.signer().ask(claim).context("the node has died")?[6..])?;
    ensure!(finished.inputs.iter().all(|input| input.final_script_witness.is_some()));
    Ok(())
}

pub fn a_forward_that_cannot_be_defended_is_declined_in_its_turn(node: &mut Node) -> Result<()> {
    let [up, down] = node.start_with()?;
    node.receive(up, PREIMAGE)?;
    node.force_close(up, "protocol")?;
    node.await_freeze(up)?;
    let master = &mut node.channeld(down).master;
    master.tell(offer(Preimage([8; 32]))).context("the node's own payment is declined")?;
    master.outer.send(offer(PREIMAGE));
    ensure!(
        master.daemon.hear_within(A_WHILE).is_none(),
        "the node pays onward for a channel that is closing"
    );
    let accepted = message(1104, &[&[0; 12]]);
    master.daemon.send(accepted.clone());
    ensure!(master.outer.hear()? == accepted, "the node takes the refusal for the first offer's");
    ensure!(String::from_utf8_lossy(&master.outer.hear()?).contains("declined"));
    Ok(())
}

/// Only the cluster judges this, so the connector must heed its answer.
pub fn restart_without_the_chain(node: &mut Node) -> Result<()> {
    node.kill();
    node.stop_replicas(5)?;
    (0..5).try_for_each(|replica| node.cluster.apply(&Op::ChainOff { replica }))?;
    (0..5).try_for_each(|replica| node.cluster.apply(&Op::Start { replica }))?;
    let status = |replica| node.cluster.observer().status_of(replica).wait();
    until("trust", || {
        (0..5).all(|replica| status(replica).is_ok_and(|it| it.trust == quorum::Trust::Trusted))
    })?;
    node.start()
}

pub fn a_forward_is_declined_by_a_cluster_without_the_chain(node: &mut Node) -> Result<()> {
    let [up, down] = node.start_with()?;
    node.receive(up, PREIMAGE)?;
    restart_without_the_chain(node)?;
    ensure!(node.connect(up)? && node.connect(down)?);
    declines(node, down, PREIMAGE, "no replica has a current view of the chain")
}
