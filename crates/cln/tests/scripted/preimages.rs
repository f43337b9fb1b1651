//! Preimages that must reach the cluster or the node, whatever the node still remembers.

use anyhow::{Result, ensure};
use bitcoin::{OutPoint, Transaction, TxIn, Txid, Witness, hashes::Hash};
use channel::{Direction, Htlc, Preimage, Side};
use quorumwatch_cln::protocol::{daemon, message};
use serde_json::json;

use crate::{
    channels::{EXPIRY, ONCHAIND, Tapped, htlc},
    database::Fate,
    lightningd::Node,
    losses::PREIMAGE,
    unguarded::recover,
    wire::{A_WHILE, until},
};

const CLOSE: [u8; 32] = [5; 32];

/// What `onchaind` says first of any close.
pub fn spend() -> Vec<u8> {
    message(5036, &[&CLOSE, &[0; 8]])
}

fn is_saved(node: &Node, dbid: u64, preimage: Preimage) -> bool {
    node.record(dbid).is_ok_and(|record| record.preimages().any(|saved| saved == preimage))
}

fn gets_saved(node: &Node, dbid: u64, preimage: Preimage) -> bool {
    until("a preimage", || is_saved(node, dbid, preimage)).is_ok()
}

/// Returns the guarded incoming channel, and the unguarded one whose forward the database lacks.
fn lose_a_forward(node: &mut Node) -> Result<(u64, u64)> {
    let (down, [up]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(down)?;
    let backup = node.backup()?;
    node.forward(up, down, PREIMAGE)?;
    recover(node, &backup).map(|()| (up, down))
}

/// The payee closes and claims. The search lasts while the `onchaind` that this returns does.
pub fn claim_on_chain(node: &mut Node, down: u64) -> Result<Tapped> {
    let previous_output = OutPoint::new(Txid::from_byte_array(CLOSE), 2);
    let claim = TxIn { previous_output, witness: Witness::from_slice(&[PREIMAGE.0]), ..TxIn::default() };
    let claim = Transaction { input: vec![claim], ..node.row(down).tx };
    node.database.lock().tip.push(claim);
    let onchaind = node.onchaind(down)?;
    onchaind.daemon.send(spend());
    Ok(onchaind)
}

pub fn a_close_is_searched_whatever_onchaind_calls_it(node: &mut Node) -> Result<()> {
    let (up, down) = lose_a_forward(node)?;
    let _onchaind = claim_on_chain(node, down)?;
    ensure!(gets_saved(node, up, PREIMAGE), "the payee's claim is missed");
    Ok(())
}

pub fn a_search_lasts_while_an_incoming_htlc_does(node: &mut Node) -> Result<()> {
    let (_, down) = lose_a_forward(node)?;
    let mut onchaind = node.onchaind(down)?;
    for finding in [spend(), message(0xfff0, &[b"Unknown commitment #7"])] {
        onchaind.daemon.send(finding);
        onchaind.outer.hear()?;
    }
    onchaind.daemon.send(message(5011, &[]));
    let is_held = onchaind.outer.hear_within(5 * A_WHILE).is_none();
    node.database.lock().height = EXPIRY;
    ensure!(is_held && onchaind.outer.hear().is_ok(), "the search does not end with the HTLC");
    Ok(())
}

pub fn a_channel_that_the_node_has_forgotten_gets_its_preimage(node: &mut Node) -> Result<()> {
    let (down, [up]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(down)?;
    let (_, onward) = node.forward(up, down, PREIMAGE)?;
    node.force_close(up, "protocol")?;
    node.await_freeze(up)?;
    node.forget(up)?;
    node.pay_onward(down, onward, PREIMAGE)?;
    ensure!(gets_saved(node, up, PREIMAGE), "the preimage is dropped");
    Ok(())
}

pub fn a_preimage_outlives_a_restart_in_an_outage(node: &mut Node) -> Result<()> {
    let (down, [up]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(down)?;
    node.forward(up, down, PREIMAGE)?;
    // A replica that ran could pass the preimage on to the others.
    node.stop_replicas(5)?;
    let mut onchaind = node.onchaind(down)?;
    onchaind.daemon.send(daemon::found_preimage(PREIMAGE));
    onchaind.outer.hear()?;
    node.kill();
    node.start_replicas(5)?;
    node.start()?;
    ensure!(gets_saved(node, up, PREIMAGE), "the preimage is dropped");
    Ok(())
}

/// An unguarded payee settles while one replica is up, and the node loses its disk at once.
fn lose_the_disk_in_an_outage(node: &mut Node, restarts: bool) -> Result<()> {
    let (down, [up]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(down)?;
    let (backup, (_, onward)) = (node.backup()?, node.forward(up, down, PREIMAGE)?);
    node.stop_replicas(4)?;
    if restarts {
        node.start()?;
        node.connect(down)?;
    }
    node.pay_onward(down, onward, PREIMAGE)?;
    node.kill();
    node.start_replicas(4)?;
    recover(node, &backup)?;
    node.collects(&[PREIMAGE], EXPIRY)
}

pub fn one_replica_keeps_a_preimage_whose_disk_is_lost(node: &mut Node) -> Result<()> {
    lose_the_disk_in_an_outage(node, false)
}

pub fn one_replica_keeps_a_preimage_after_a_start_in_the_outage(node: &mut Node) -> Result<()> {
    lose_the_disk_in_an_outage(node, true)
}

/// Returns whether `channeld` hears the payee's fulfil, and so would let the HTLC leave the commitments.
fn is_fulfilled(node: &mut Node, down: u64) -> bool {
    let peer = &mut node.channeld(down).peer;
    peer.outer.send(message(130, &[&[0; 40], &PREIMAGE.0]));
    peer.daemon.hear_within(3 * A_WHILE).is_some()
}

pub fn a_preimage_outlives_its_disk_with_no_replica(node: &mut Node) -> Result<()> {
    let (down, [up]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(down)?;
    let backup = node.backup()?;
    node.forward(up, down, PREIMAGE)?;
    node.stop_replicas(5)?;
    let mut is_paid = is_fulfilled(node, down);
    node.start()?;
    node.connect(down)?;
    is_paid |= is_fulfilled(node, down);
    node.kill();
    node.start_replicas(5)?;
    recover(node, &backup)?;
    let _onchaind = if is_paid { None } else { Some(claim_on_chain(node, down)?) };
    ensure!(gets_saved(node, up, PREIMAGE), "the payee is paid, and nobody has the preimage");
    node.collects(&[PREIMAGE], EXPIRY)
}

pub fn a_fulfil_goes_on_once_one_replica_is_back(node: &mut Node) -> Result<()> {
    let (down, [up]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(down)?;
    node.forward(up, down, PREIMAGE)?;
    node.stop_replicas(5)?;
    // One that no guarded channel has received does not wait.
    node.channeld(down).peer.tell(message(130, &[&[0; 40], &[8; 32]]))?;
    ensure!(!is_fulfilled(node, down));
    node.cluster.apply(&trace::Op::Start { replica: 0 })?;
    node.channeld(down).peer.daemon.hear().map(drop)
}

pub fn onchaind_gets_its_point_without_the_cluster(node: &mut Node) -> Result<()> {
    let (up, [down]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(up)?;
    node.forward(up, down, PREIMAGE)?;
    let request = message(18, &[&node.row(down).commitment.number.to_be_bytes()]);
    let point = node.channeld(down).signer.ask(request.clone())?;
    node.force_close(down, "user")?;
    node.await_freeze(down)?;
    node.stop_replicas(5)?;
    node.start()?;
    let reply = node.client(down, ONCHAIND)?.ask(request).ok();
    ensure!(reply == Some(point), "onchaind waits, and sees no claim");
    Ok(())
}

pub fn an_invoice_is_not_paid_in_an_outage(node: &mut Node) -> Result<()> {
    let (old, [up], unguarded) = (node.add_unguarded()?, node.start_with()?, Preimage([8; 32]));
    node.connect(old)?;
    node.receive(old, unguarded)?;
    node.receive(up, PREIMAGE)?;
    node.stop_replicas(3)?;
    let cluster = node.cluster.clone();
    let mut pay = |Preimage(bytes)| {
        let payment = json!({ "payment": { "preimage": hex::encode(bytes) } });
        ensure!(node.hook_if_taken("invoice_payment", payment)? == json!({ "result": "continue" }));
        Ok(std::time::Instant::now())
    };
    pay(unguarded)?;
    std::thread::scope(|scope| {
        let paying = scope.spawn(|| pay(PREIMAGE));
        std::thread::sleep(2 * A_WHILE);
        let outage_ended = std::time::Instant::now();
        (0..3).try_for_each(|replica| cluster.apply(&trace::Op::Start { replica }))?;
        let paid = paying.join().expect("the hook does not panic")?;
        ensure!(paid > outage_ended, "an invoice reads as paid, and the cluster could not collect it");
        Ok(())
    })
}

pub fn an_invoice_is_failed_back_by_a_cluster_without_the_chain(node: &mut Node) -> Result<()> {
    let [up] = node.start_with()?;
    node.receive(up, PREIMAGE)?;
    let payment = json!({ "payment": { "preimage": hex::encode(PREIMAGE.0) } });
    ensure!(node.hook("invoice_payment", payment.clone())? == json!({ "result": "continue" }));
    crate::losses::restart_without_the_chain(node)?;
    ensure!(node.connect(up)?);
    ensure!(node.hook("invoice_payment", payment)? == json!({ "failure_message": "2002" }));
    Ok(())
}

/// The first part has expired, and is refunded. Returns whether the node may then settle a sound one.
fn is_paid_after_a_failed_part(node: &mut Node, up: u64, is_payer_away: bool) -> Result<bool> {
    let (preimage, cltv_expiry) = (Preimage(rand::random()), node.database.lock().height);
    let part = node.commit(up, |row| row.add(Htlc { cltv_expiry, ..htlc(Direction::Received, preimage) }))?;
    node.connect(up)?;
    if is_payer_away {
        node.decide(up, part, Fate::Failed);
        ensure!(node.connect(up)?, "the refund is held");
    } else {
        node.order_refund(up, part).hear()?;
    }
    let refund = message(131, &[&node.row(up).id().0, &part.to_be_bytes(), &[0; 2]]);
    let peer = &mut node.channeld(up).peer;
    peer.daemon.send(refund);
    peer.outer.hear()?;
    node.commit(up, |row| row.remove(part, Side::Counterparty))?;

    node.receive(up, preimage)?;
    let payment = json!({ "payment": { "preimage": hex::encode(preimage.0) } });
    Ok(node.hook("invoice_payment", payment)? == json!({ "result": "continue" }))
}

pub fn a_failed_part_does_not_block_its_invoice(node: &mut Node) -> Result<()> {
    let [up] = node.start_with()?;
    ensure!(is_paid_after_a_failed_part(node, up, false)?, "the payment is failed back");
    let is_paid = is_paid_after_a_failed_part(node, up, true)?;
    open_bug::expect_failure!("cln-failed-part-blocks-its-invoice", u8::from(is_paid), right: 1, today: 0);
    Ok(())
}

pub fn only_an_invoice_that_the_node_has_settled_is_claimed(node: &mut Node) -> Result<()> {
    let ([up], paid) = (node.start_with()?, Preimage([8; 32]));
    [PREIMAGE, paid].into_iter().try_for_each(|preimage| node.receive(up, preimage).map(drop))?;
    // A later plugin declines this one.
    node.hook_if_taken("invoice_payment", json!({ "payment": { "preimage": hex::encode(PREIMAGE.0) } }))?;
    // The node dies before it tells of the other.
    for (preimage, status) in [(PREIMAGE, "unpaid"), (paid, "paid")] {
        let (hash, shown) = (hex::encode(preimage.hash().0), (preimage == paid).then(|| hex::encode(paid.0)));
        let invoice = json!({ "payment_hash": hash, "status": status, "payment_preimage": shown });
        node.database.lock().invoices.push(invoice);
    }
    node.start()?;
    let is_declined = || node.record(up).map(|record| record.preimages().all(|saved| saved != PREIMAGE));
    ensure!(
        is_declined()? && gets_saved(node, up, paid) && is_declined()?,
        "the cluster and the node differ on what is paid"
    );
    Ok(())
}

pub fn a_close_for_a_preimage_that_only_the_node_has_is_paid_for(node: &mut Node) -> Result<()> {
    let mut is_paid_for = Vec::new();
    for (dbid, is_known) in node.start_with::<2>()?.into_iter().zip([true, false]) {
        let preimage = Preimage([is_known.into(); 32]);
        let id = node.receive(dbid, preimage)?;
        if is_known {
            node.hook("quorumwatch-preimage", json!([hex::encode(preimage.0)]))?;
        }
        node.decide(dbid, id, Fate::Settled(preimage));
        node.edit(dbid, |row| {
            row.close_message = format!("Fulfilled HTLC {id} SENT_REMOVE_HTLC cltv {EXPIRY} hit deadline")
        });
        node.force_close(dbid, "protocol")?;
        is_paid_for.extend(node.await_freeze(dbid)?.seal.as_ref().map(|seal| !seal.intent.is_unasked()));
    }
    ensure!(!is_paid_for[0], "a payer can have a close paid for at any price");
    ensure!(is_paid_for[1], "the close has no budget for the HTLC");
    Ok(())
}

pub fn the_node_is_told_of_a_fulfil_that_was_never_committed(node: &mut Node) -> Result<()> {
    let [up, down] = node.start_with()?;
    node.forward(up, down, PREIMAGE)?;
    node.channeld(down).peer.tell(message(130, &[&[0; 40], &PREIMAGE.0]))?;
    node.force_close(down, "protocol")?;
    let mut onchaind = node.onchaind(down)?;
    onchaind.daemon.send(spend());
    ensure!(onchaind.outer.hear()? == spend());
    let told = onchaind.outer.hear().ok();
    ensure!(told == Some(daemon::found_preimage(PREIMAGE)), "the node cannot settle with its payer");
    Ok(())
}

pub fn replicas_that_do_not_serve_claim_with_a_preimage_of_a_node_that_starts_beside_them(
    node: &mut Node,
) -> Result<()> {
    let [up] = node.start_with()?;
    node.receive(up, PREIMAGE)?;
    node.publish_peers_commitment(up)?;
    node.mine()?;
    node.await_freeze(up)?;
    (0..5).try_for_each(|replica| node.cluster.apply(&trace::Op::PowerOff { replica }))?;
    (0..3).try_for_each(|replica| node.cluster.apply(&trace::Op::Start { replica }))?;
    node.start()?;
    let onchaind = node.onchaind(up)?;
    onchaind.outer.send(daemon::known_preimage(PREIMAGE));

    let outputs = node
        .mined
        .iter()
        .flat_map(|tx| (0..tx.output.len() as u32).map(|vout| OutPoint::new(tx.compute_txid(), vout)));
    let outputs = Vec::from_iter(outputs);
    until("the claim", || {
        let spenders = node.cluster.chain().node(async |node| node.spenders(&outputs).await);
        let mut inputs =
            spenders.into_iter().flatten().flatten().flat_map(|claim| claim.transaction.input.clone());
        inputs.any(|input| input.witness.iter().any(|item| item == PREIMAGE.0))
    })
}
