//! A database, a journal, a cluster or a whole node that is out of date.

use anyhow::{Result, ensure};
use channel::{Direction, Side, tx};
use quorumwatch_cln::{protocol::message, signer::notes::NoteFile};
use serde_json::json;
use trace::Op;

use crate::{
    channels::{EXPIRY, htlc, offer},
    database::Database,
    lightningd::{Backup, Node},
    losses::PREIMAGE,
    wire::{A_WHILE, until},
};

pub fn a_backup_that_lacks_only_a_preimage_neither_refunds_nor_forwards(node: &mut Node) -> Result<()> {
    let [up, down] = node.start_with()?;
    let (incoming, backup) = (node.receive(up, PREIMAGE)?, node.backup()?);
    node.hook("invoice_payment", json!({ "invoice_payment": { "preimage": hex::encode(PREIMAGE.0) } }))?;
    node.restore(&backup)?;
    node.start()?;
    node.connect(down)?;
    let master = &mut node.channeld(down).master;
    master.outer.send(offer(PREIMAGE));
    ensure!(master.daemon.hear_within(A_WHILE).is_none(), "a payment that is paid for is forwarded");
    node.connect(up)?;
    node.try_refund(up, incoming)?;
    node.collects(&[PREIMAGE], EXPIRY)
}

/// As if only some of the database's tables were restored.
fn with_journal_of(journal: &Backup, rest: &Backup) -> Backup {
    let mut mixed = rest.clone();
    mixed.database.datastore = journal.database.datastore.clone();
    mixed
}

pub fn a_database_that_lacks_anything_resumes_no_channel(node: &mut Node) -> Result<()> {
    let [up] = node.start_with()?;
    node.receive(up, PREIMAGE)?;
    let (unopened, down, unforwarded) = (node.backup()?, node.open(rand::random())?, node.backup()?);
    node.edit(down, |row| (row.add(htlc(Direction::Offered, PREIMAGE)), row.advance()));
    node.row(down).sign(&mut node.channeld(down).signer)?;
    let forwarded = node.backup()?;
    // From each of these the node would forward the payment again.
    for (database, journal, cause) in [
        (&unforwarded, &unforwarded, "the database lacks an HTLC"),
        (&unopened, &forwarded, "the database lacks channel"),
        (&unopened, &unopened, "which the cluster has"),
        (&forwarded, &unopened, "the journal lacks channel"),
    ] {
        node.restore(&with_journal_of(journal, database))?;
        node.refuses_to_start(cause)?;
    }

    node.restore(&forwarded)?;
    node.start()?;
    node.connect(up)?;
    (0..2).try_for_each(|_| node.receive(up, PREIMAGE).map(drop))?;
    node.restore(&with_journal_of(&node.backup()?, &forwarded))?;
    node.refuses_to_start("the database and the journal differ")?;
    node.restore(&forwarded)?;
    node.refuses_to_start("the database lacks the newest commitment")
}

pub fn an_unguarded_channel_is_known_after_a_start_without_it(node: &mut Node) -> Result<()> {
    let (without, _, with) = (node.backup()?.database, node.add_unguarded()?, node.backup()?.database);
    [&with, &without, &with].into_iter().try_for_each(|database| {
        *node.database.lock() = database.clone();
        node.start()
    })
}

pub fn a_recovery_collects_what_the_backup_has_missed(node: &mut Node) -> Result<()> {
    let [up, down] = node.start_with()?;
    node.kill();
    node.command(&["recover"])?;
    node.start()?;
    ensure!(node.connect(up)? && node.connect(down)?);
    let ((_, onward), backup) = (node.forward(up, down, PREIMAGE)?, node.backup()?);
    node.pay_onward(down, onward, PREIMAGE)?;
    node.open(rand::random())?;
    node.restore(&backup)?;
    node.refuses_to_start("the node's state is old")?;
    node.command(&["recover"])?;
    for _ in 0..2 {
        node.start()?;
        node.connect(down)?;
        ensure!(node.channeld(down).peer.daemon.hear()?[..2] == [0, 17], "the node resumes the channel");
        ensure!(node.commit(down, |_| ()).is_err());
    }
    node.collects(&[PREIMAGE], EXPIRY)
}

/// Until the host's file has the secret.
fn await_note(node: &Node, secret: &[u8]) -> Result<()> {
    let copy = tempfile::tempdir()?;
    let noted = || {
        std::fs::copy(node.notes(), copy.path().join("journal"))?;
        NoteFile::open(copy.path())?.released()
    };
    until("the note", || noted().is_ok_and(|all| all.values().any(|last| last.secret.0 == secret)))
}

/// Returns the channel, a backup of the node that is as old as the cluster now is, and the last secret.
pub fn roll_the_cluster_back(node: &mut Node) -> Result<(u64, Backup, Vec<u8>)> {
    let [dbid] = node.start_with()?;
    let (cluster, backup) = (node.cluster.clone(), node.backup()?);
    let all = |fault: fn(u8) -> Op| (0..5).try_for_each(|replica| cluster.apply(&fault(replica)));
    std::thread::sleep(A_WHILE);
    all(|replica| Op::Snapshot { replica, store_only: false })?;
    let id = node.receive(dbid, PREIMAGE)?;
    node.commit(dbid, |row| row.remove(id, Side::Counterparty))?;
    let secret = node.revoke(dbid)?;
    await_note(node, &secret)?;
    node.kill();
    all(|replica| Op::PowerOff { replica })?;
    all(|replica| Op::Restore { replica })?;
    cluster.restore_marks()?;
    all(|replica| Op::Start { replica })?;
    until("the cluster", || lab::is_ready(cluster.observer()))?;
    // A client learns that they are trusted only from its next ping.
    until("the operator's majority", || node.cluster_id(dbid).is_ok())?;
    Ok((dbid, backup, secret))
}

fn only_the_peer_closes(node: &mut Node, dbid: u64, id: client::ChannelId) -> Result<()> {
    let asked = node.channeld(dbid).peer.outer.hear_within(20 * A_WHILE);
    _ = node.operator.close(id, 1).wait();
    node.force_close(dbid, "user")?;
    std::thread::sleep(2 * A_WHILE);
    node.cluster.chain().mine(1)?;
    let spenders = node.cluster.chain().spenders(&[tx::funding_outpoint(&node.row(dbid).params)])?;
    ensure!(spenders == [None], "the whole channel is lost: a revoked commitment is published");
    ensure!(asked.is_some_and(|error| error[..2] == [0, 17]), "the peer is not asked to close");
    Ok(())
}

pub fn the_journal_proves_a_cluster_old(node: &mut Node) -> Result<()> {
    let (dbid, old, _) = roll_the_cluster_back(node)?;
    let id = node.cluster_id(dbid)?;
    node.restore(&Backup { notes: old.notes, ..node.backup()? })?;
    node.start()?;
    node.connect(dbid)?;
    only_the_peer_closes(node, dbid, id)
}

pub fn a_peer_proves_a_cluster_old(node: &mut Node) -> Result<()> {
    let (dbid, backup, secret) = roll_the_cluster_back(node)?;
    let id = node.cluster_id(dbid)?;
    node.restore(&backup)?;
    node.start()?;
    node.connect(dbid)?;
    node.channeld(dbid).peer.outer.send(message(136, &[&[0; 40], &2u64.to_be_bytes(), &secret]));
    only_the_peer_closes(node, dbid, id)
}

/// The peer is away, so nothing else can. Returns how the start has ended.
fn a_start_stops_the_close(node: &mut Node, lose: fn(&mut Database)) -> Result<String> {
    let (dbid, Backup { mut database, .. }, _) = roll_the_cluster_back(node)?;
    let (id, funding) = (node.cluster_id(dbid)?, tx::funding_outpoint(&node.row(dbid).params));
    lose(&mut database);
    *node.database.lock() = database;
    let refusal = node.start().err().map(|said| said.to_string());
    _ = node.operator.close(id, 1).wait();
    std::thread::sleep(2 * A_WHILE);
    node.cluster.chain().mine(1)?;
    let spenders = node.cluster.chain().spenders(&[funding])?;
    ensure!(spenders == [None], "the whole channel is lost: a revoked commitment is published");
    Ok(refusal.unwrap_or_default())
}

pub fn the_folder_proves_a_cluster_and_a_database_old_together(node: &mut Node) -> Result<()> {
    let said = a_start_stops_the_close(node, |_| ())?;
    ensure!(said.contains("the node's state is old"), "{said:?}");
    Ok(())
}

pub fn also_if_that_database_lacks_the_channel(node: &mut Node) -> Result<()> {
    let lose = |database: &mut Database| {
        database.rows.clear();
        database.datastore.retain(|key, _| !key.iter().any(|part| part.starts_with("channel-")));
    };
    a_start_stops_the_close(node, lose).map(drop)
}

pub fn the_folder_shows_a_database_to_be_old_without_the_cluster(node: &mut Node) -> Result<()> {
    let [dbid] = node.start_with()?;
    let old = node.backup()?.database;
    node.receive(dbid, PREIMAGE)?;
    let secret = node.revoke(dbid)?;
    await_note(node, &secret)?;
    node.kill();
    node.stop_replicas(3)?;
    let newest = std::mem::replace(&mut *node.database.lock(), old);
    node.refuses_to_start("the database has a revoked commitment")?;
    *node.database.lock() = newest;
    node.start()
}

pub fn of_two_nodes_only_one_runs(node: &mut Node) -> Result<()> {
    let [dbid] = node.start_with()?;
    let mut twin = Node::new(&node.cluster, node.home.with_file_name("twin"))?;
    twin.restore(&node.backup()?)?;
    twin.refuses_to_start("the cluster has another writer")?;
    ensure!(!node.has_stopped());
    twin.command(&["takeover"])?;
    twin.start()?;
    until("the first node to stop", || node.has_stopped())?;
    node.refuses_to_start("the cluster has another writer")?;
    twin.connect(dbid)?;
    twin.receive(dbid, PREIMAGE).map(drop)
}

/// Puts the database and the folder back as they were before an update.
fn restore_the_whole_node(node: &mut Node) -> Result<()> {
    let ([up], backup) = (node.start_with()?, node.backup()?);
    node.receive(up, PREIMAGE)?;
    node.restore(&backup)
}

pub fn a_copy_of_the_whole_node_does_not_start_in_an_outage(node: &mut Node) -> Result<()> {
    restore_the_whole_node(node)?;
    let [tenure, copy] = ["gateway-tenure.json", "copy"].map(|name| node.notes().with_file_name(name));
    std::fs::copy(&tenure, &copy)?;
    std::fs::rename(copy, tenure)?;
    node.stop_replicas(3)?;
    node.refuses_to_start("needs a majority")
}

pub fn a_node_that_was_found_old_does_not_start_in_an_outage(node: &mut Node) -> Result<()> {
    restore_the_whole_node(node)?;
    node.refuses_to_start("the node's state is old")?;
    node.stop_replicas(3)?;
    node.refuses_to_start("needs a majority")
}

pub fn a_host_that_was_refused_after_a_move_does_not_start_in_an_outage(node: &mut Node) -> Result<()> {
    move_away(node)?;
    node.refuses_to_start("the cluster has another writer")?;
    node.stop_replicas(3)?;
    node.refuses_to_start("needs a majority")
}

pub fn a_host_that_was_left_by_a_move_signs_nothing_revoked(node: &mut Node) -> Result<()> {
    let unguarded = move_away(node)?;
    node.stop_replicas(3)?;
    let is_signed = node.start().is_ok() && crate::journal::is_signed(node, unguarded)?;
    open_bug::expect_failure!("cln-old-host-starts-in-an-outage", u8::from(is_signed), right: 0, today: 1);
    Ok(())
}

/// The node goes on at another host, and revokes the commitment of the unguarded channel that this returns.
fn move_away(node: &mut Node) -> Result<u64> {
    let (unguarded, [_]) = (node.add_unguarded()?, node.start_with()?);
    let old = node.backup()?.database;
    node.kill();
    let mut new = node.other_host("new")?;
    new.command(&["takeover"])?;
    new.start()?;
    new.connect(unguarded)?;
    new.receive(unguarded, PREIMAGE)?;
    new.kill();
    *node.database.lock() = old;
    Ok(unguarded)
}
