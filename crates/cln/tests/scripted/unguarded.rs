//! Forwards between a guarded channel and one that the node had before.

use std::{fs, time::Duration};

use anyhow::{Result, ensure};
use channel::Side;
use quorumwatch_cln::protocol::{daemon, message};
use serde_json::json;

use crate::{
    channels::{EXPIRY, ONWARD_EXPIRY, missing, offer, signed_offer},
    lightningd::{Backup, Node},
    losses::{PREIMAGE, restart_without_the_chain},
    wire::{A_WHILE, PATIENCE, until},
};

pub fn recover(node: &mut Node, backup: &Backup) -> Result<()> {
    node.restore(backup)?;
    node.command(&["recover"])?;
    node.start()
}

pub fn a_recovery_collects_what_was_settled_onward(node: &mut Node) -> Result<()> {
    let (up, [down]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(up)?;
    let ((incoming, onward), backup) = (node.forward(up, down, PREIMAGE)?, node.backup()?);
    node.pay_onward(down, onward, PREIMAGE)?;

    // Later forwards must leave its value alone, also after a restart.
    node.start()?;
    ensure!(node.connect(up)? && node.connect(down)?);
    for later in [8, 9].map(|byte| channel::Preimage([byte; 32])) {
        let (incoming, onward) = node.forward(up, down, later)?;
        node.pay_onward(down, onward, later)?;
        node.commit(up, |row| row.remove(incoming, Side::Holder))?;
        node.hook("block_added", json!({}))?;
        std::thread::sleep(2 * A_WHILE);
    }

    recover(node, &backup)?;
    node.connect(up)?;
    node.try_refund(up, incoming)?;
    node.edit(up, |row| row.is_reestablished = true);
    let mut onchaind = node.onchaind(down)?;
    onchaind.daemon.send(missing(PREIMAGE));
    ensure!(onchaind.outer.hear()? == daemon::found_preimage(PREIMAGE), "the forward reads as failed");
    Ok(())
}

pub fn a_recovery_closes_no_channel_that_may_have_moved_on(node: &mut Node) -> Result<()> {
    let (up, [down]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(up)?;
    let (_, backup) = (node.forward(up, down, PREIMAGE)?, node.backup()?);
    node.forward(up, down, channel::Preimage([8; 32]))?;
    node.channeld(down).peer.tell(message(130, &[&[0; 40], &PREIMAGE.0]))?;
    recover(node, &backup)?;

    let mut onchaind = node.onchaind(down)?;
    onchaind.daemon.send(missing(PREIMAGE));
    // As it would if it recognised the close.
    onchaind.daemon.send(daemon::found_preimage(PREIMAGE));
    node.database.lock().height = EXPIRY - 18;
    node.hook("block_added", json!({}))?;
    ensure!(
        onchaind.outer.hear_within(2 * A_WHILE).is_none() && node.database.lock().orders.is_empty(),
        "the node is led to publish a commitment that may be revoked"
    );
    node.edit(up, |row| row.is_reestablished = true);
    ensure!(onchaind.outer.hear()? == daemon::found_preimage(PREIMAGE));
    node.hook("block_added", json!({}))?;
    node.await_order("close")
}

pub fn a_preimage_from_a_close_is_collected_after_the_node_has_died(node: &mut Node) -> Result<()> {
    let (down, [up]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(down)?;
    node.forward(up, down, PREIMAGE)?;
    let mut onchaind = node.onchaind(down)?;
    onchaind.daemon.send(daemon::found_preimage(PREIMAGE));
    onchaind.outer.hear()?;
    node.mine()?;
    node.kill();
    node.collects(&[PREIMAGE], EXPIRY)
}

pub fn a_close_that_the_database_lacks_fails_no_htlc_before_its_expiry(node: &mut Node) -> Result<()> {
    let down = node.add_unguarded()?;
    node.start()?;
    let mut onchaind = node.onchaind(down)?;
    for finding in
        [missing(PREIMAGE), message(5036, &[&[0; 40]]), message(0xfff0, &[b"Unknown commitment #7"])]
    {
        onchaind.daemon.send(finding.clone());
        ensure!(onchaind.outer.hear()? == finding);
    }
    onchaind.daemon.send(missing(PREIMAGE));
    ensure!(onchaind.outer.hear_within(A_WHILE).is_none(), "the node gives up a payment that can be claimed");
    Ok(())
}

pub fn a_backup_that_lacks_only_the_forward_refunds_nothing(node: &mut Node) -> Result<()> {
    let (down, [up]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(down)?;
    let (incoming, backup) = (node.receive(up, PREIMAGE)?, node.backup()?);
    // Neither of these crashes makes the database old.
    node.channeld(down).master.tell(offer(PREIMAGE))?;
    node.start()?;
    node.connect(down)?;
    node.pass_on(up, incoming, down, PREIMAGE)?;
    node.start()?;

    node.restore(&backup)?;
    node.refuses_to_start("the database lacks a forward")?;
    recover(node, &backup)?;
    node.start()?;
    node.connect(up)?;
    ensure!(
        node.commit(up, |row| row.remove(incoming, Side::Counterparty)).is_err(),
        "the payer is refunded"
    );
    let mut onchaind = node.onchaind(down)?;
    let unknown = message(0xfff0, &[b"Could not find resolution for output 2"]);
    for finding in [message(5036, &[&[0; 40]]), unknown, daemon::found_preimage(PREIMAGE)] {
        onchaind.daemon.send(finding);
        onchaind.outer.hear()?;
    }
    onchaind.daemon.send(message(5011, &[]));
    ensure!(onchaind.outer.hear_within(A_WHILE).is_none(), "the search ends while the payee can claim");
    node.collects(&[PREIMAGE], EXPIRY)
}

pub fn a_backup_repeats_no_forward_while_the_cluster_is_unheard(node: &mut Node) -> Result<()> {
    let (up, beside, [down]) = (node.add_unguarded()?, node.add_unguarded()?, node.start_with()?);
    node.connect(up)?;
    let (incoming, backup) = (node.receive(up, PREIMAGE)?, node.backup()?);
    node.pass_on(up, incoming, down, PREIMAGE)?;
    node.restore(&backup)?;
    node.stop_replicas(3)?;
    node.start()?;
    node.connect(beside)?;
    declines(node, beside, PREIMAGE, "may have been paid onward")
}

pub fn nothing_crosses_after_a_recovery(node: &mut Node) -> Result<()> {
    let (old, [lost]) = (node.add_unguarded()?, node.start_with()?);
    let backup = node.backup()?;
    node.receive(lost, PREIMAGE)?;
    recover(node, &backup)?;
    node.start()?;
    node.connect(old)?;
    let new = node.open(rand::random())?;
    for (up, down, preimage) in
        [(old, new, channel::Preimage([8; 32])), (new, old, channel::Preimage([9; 32]))]
    {
        node.receive(up, preimage)?;
        declines(node, down, preimage, "may be out of date")?;
    }
    Ok(())
}

pub fn a_stray_htlc_holds_back_no_preimage_of_a_channel_opened_since_a_recovery(
    node: &mut Node,
) -> Result<()> {
    let (old, [lost]) = (node.add_unguarded()?, node.start_with()?);
    let backup = node.backup()?;
    node.receive(lost, channel::Preimage([8; 32]))?;
    recover(node, &backup)?;
    node.connect(old)?;
    let new = node.open(rand::random())?;
    node.receive(old, PREIMAGE)?;
    let mut onchaind = node.onchaind(new)?;
    onchaind.daemon.send(daemon::found_preimage(PREIMAGE));
    ensure!(onchaind.outer.hear()? == daemon::found_preimage(PREIMAGE));
    Ok(())
}

pub fn a_recovery_holds_back_only_the_preimages_of_its_own_htlcs(node: &mut Node) -> Result<()> {
    let (stale, up, down) = (node.add_unguarded()?, node.add_unguarded()?, node.add_unguarded()?);
    let ([lost], later) = (node.start_with()?, channel::Preimage([9; 32]));
    ensure!(node.connect(stale)? && node.connect(down)?);
    let (_, backup) = (node.forward(stale, down, PREIMAGE)?, node.backup()?);
    node.receive(lost, channel::Preimage([8; 32]))?;
    recover(node, &backup)?;
    ensure!(node.connect(up)? && node.connect(down)?);
    node.forward(up, down, later)?;
    node.start()?;

    let mut onchaind = node.onchaind(down)?;
    onchaind.daemon.send(daemon::found_preimage(PREIMAGE));
    ensure!(onchaind.outer.hear_within(A_WHILE).is_none(), "the node may publish a revoked commitment");
    onchaind.daemon.send(daemon::found_preimage(later));
    ensure!(onchaind.outer.hear().ok() == Some(daemon::found_preimage(later)), "a later forward is lost");
    node.edit(stale, |row| row.is_reestablished = true);
    ensure!(onchaind.outer.hear()? == daemon::found_preimage(PREIMAGE));
    Ok(())
}

pub fn a_forward_with_no_room_for_its_value_is_declined(node: &mut Node) -> Result<()> {
    let (down, [up]) = (node.add_unguarded()?, node.start_with()?);
    node.receive(up, PREIMAGE)?;
    node.kill();
    node.stop_replicas(5)?;
    // Each link counts against the budget, so at most 60 MiB are left, and a disk that full takes no values.
    let ballast = node.home.join("ballast");
    fs::write(&ballast, vec![1; 10 << 20])?;
    for replica in 0..5 {
        let bundle = node.cluster.bundle(::wire::Member::Replica(replica));
        let (file, budget) = (bundle.join(::wire::CLUSTER_FILE), "[[replica]]\ndisk_budget_mib = 1060\n");
        fs::write(&file, fs::read_to_string(&file)?.replace("[[replica]]\n", budget))?;
        (0..100).try_for_each(|n| fs::hard_link(&ballast, bundle.join(format!("data/ballast{n}"))))?;
    }
    node.start_replicas(5)?;
    let status = |replica| node.cluster.observer().status_of(replica).wait();
    until("the disks", || {
        (0..5).all(|replica| status(replica).is_ok_and(|it| it.disk.available_bytes < 64 << 20))
    })?;
    node.start()?;
    ensure!(node.connect(up)? && node.connect(down)?);
    declines(node, down, PREIMAGE, "cannot be saved")?;
    node.channeld(down).master.tell(offer(channel::Preimage([8; 32]))).map(drop)
}

pub fn declines(node: &mut Node, down: u64, preimage: channel::Preimage, cause: &str) -> Result<()> {
    let master = &mut node.channeld(down).master;
    master.outer.send(offer(preimage));
    ensure!(master.daemon.hear_within(A_WHILE).is_none(), "the node pays onward what it may not collect");
    ensure!(String::from_utf8_lossy(&master.outer.hear()?).contains(cause));
    Ok(())
}

pub fn a_reconnect_in_an_outage_holds_no_new_payments_refund(node: &mut Node) -> Result<()> {
    let (up, [_]) = (node.add_unguarded()?, node.start_with()?);
    node.stop_replicas(3)?;
    node.start()?;
    node.connect(up)?;
    let incoming = node.receive(up, PREIMAGE)?;
    node.connect(up)?;
    node.order_refund(up, incoming).hear().map(drop)
}

pub fn a_forward_that_is_stale_once_it_is_saved_is_not_signed(node: &mut Node) -> Result<()> {
    let (down, [up]) = (node.add_unguarded()?, node.start_with()?);
    node.receive(up, PREIMAGE)?;
    for _reconnect in 0..2 {
        node.connect(down)?;
        let peer = &mut node.channeld(down).peer;
        signed_offer(PREIMAGE, 1).into_iter().for_each(|sent| peer.daemon.send(sent));
        peer.outer.hear()?;
        ensure!(peer.outer.hear_within(A_WHILE).is_none(), "the peer has the commitment");
    }
    Ok(())
}

/// Whether the peer gets the commitment of an offer with this expiry.
fn lets_out(
    node: &mut Node,
    onward: u64,
    preimage: channel::Preimage,
    expiry: u32,
    wait: Duration,
) -> Result<bool> {
    let peer = &mut node.channeld(onward).peer;
    signed_offer(preimage, expiry).into_iter().for_each(|sent| peer.daemon.send(sent));
    peer.outer.hear()?;
    Ok(peer.outer.hear_within(wait).is_some())
}

pub fn offers_go_by_the_age_of_the_nodes_tip_beside_a_cluster_without_the_chain(
    node: &mut Node,
) -> Result<()> {
    let (up, [down, beside]) = (node.add_unguarded()?, node.start_with()?);
    let [own, sourceless] = [8, 9].map(|byte| channel::Preimage([byte; 32]));
    node.connect(up)?;
    node.receive(up, PREIMAGE)?;
    // The chain is at 200, but by that block's age it may be at 296.
    node.database.lock().tip_age = Duration::from_secs(6 * 3600);
    restart_without_the_chain(node)?;
    for (onward, preimage) in [(down, PREIMAGE), (beside, sourceless)] {
        node.connect(onward)?;
        ensure!(lets_out(node, onward, own, 296, PATIENCE)?, "an offer that is in time waits");
        let peer = &mut node.channeld(onward).peer;
        for settlement in [message(130, &[&[0; 40], &own.0]), message(132, &[&[0; 32]])] {
            peer.daemon.send(settlement);
            peer.outer.hear()?;
        }
        ensure!(!lets_out(node, onward, preimage, 246, A_WHILE)?, "the peer has the commitment");
    }
    (0..5).try_for_each(|replica| node.cluster.apply(&trace::Op::ChainOn { replica }))?;
    [down, beside].into_iter().try_for_each(|onward| node.channeld(onward).peer.outer.hear().map(drop))
}

/// The node's own Bitcoin node lags, so it sends the offer again.
pub fn a_forward_that_went_out_once_is_not_repeated_when_it_is_stale(node: &mut Node) -> Result<()> {
    let (down, [up]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(down)?;
    node.forward(up, down, PREIMAGE)?;
    let height = node.cluster.chain().mine(EXPIRY + 6 - 200)?.height;
    let status = |replica| node.cluster.observer().status_of(replica).wait();
    until("the blocks", || {
        (0..5).all(|replica| status(replica).is_ok_and(|it| it.chain.height == Some(height)))
    })?;
    node.start()?;
    node.connect(down)?;
    ensure!(!lets_out(node, down, PREIMAGE, ONWARD_EXPIRY, 5 * A_WHILE)?, "the peer has the commitment");
    Ok(())
}

pub fn a_saved_forward_is_sent_again_in_an_outage(node: &mut Node) -> Result<()> {
    let (down, [up]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(down)?;
    node.forward(up, down, PREIMAGE)?;
    node.stop_replicas(3)?;
    node.start()?;
    node.connect(down)?;
    node.send_offer(down, PREIMAGE)
}
