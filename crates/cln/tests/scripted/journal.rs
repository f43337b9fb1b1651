//! The journal's rows in the datastore: how they get there, and what the node asks before it shows any.

use std::fs;

use anyhow::{Result, bail, ensure};
use bitcoin::constants::ChainHash;
use channel::{Direction, Point, Preimage, Side};
use quorumwatch_cln::{
    protocol::{daemon, hsm, message, peer, short},
    rules::entry::Recovery,
    signer::journal::{PLACE, Row},
};
use redb::{ReadableDatabase, TableDefinition};
use serde_json::json;

use crate::{
    channels::htlc,
    database::PEER,
    lightningd::{Backup, Node, SECRET},
    losses::PREIMAGE,
    revoked::holds_the_preimage,
    wire::{PATIENCE, until},
};

const OTHER: Preimage = Preimage([8; 32]);
const OLD_HEADER: TableDefinition<(), &[u8]> = TableDefinition::new("header 2");

/// Puts a node's state back into the form that 0.6.0 keeps it in.
fn as_in_0_6(node: &mut Node) -> Result<Backup> {
    node.kill();
    let file = redb::Database::open(node.notes())?;
    let (change, rows) = (file.begin_write()?, node.database.lock().journal());
    change.delete_table(TableDefinition::<(), &[u8]>::new("notes 1"))?;
    // The signer fills this once a second, and a start adds its secrets to the rows.
    change.delete_table(TableDefinition::<[u8; 33], (u64, [u8; 32])>::new("released 1"))?;
    for row in rows {
        match row {
            Row::Header(it) => {
                let header = borsh::to_vec(&(it.unguarded, false, it.delta, false, 0u32))?;
                change.open_table(OLD_HEADER)?.insert((), &header[..])?;
            }
            Row::Channel(entry) => {
                let table = TableDefinition::<u64, &[u8]>::new("channels 2");
                change.open_table(table)?.insert(entry.id.0, &borsh::to_vec(&entry)?[..])?;
            }
            Row::Preimage(Preimage(bytes)) => {
                change.open_table(TableDefinition::<[u8; 32], ()>::new("preimages 1"))?.insert(bytes, ())?;
            }
            Row::SavedOffers(id, count) => {
                change
                    .open_table(TableDefinition::<[u8; 32], u64>::new("saved offers 1"))?
                    .insert(id.0, count)?;
            }
        }
    }
    change.commit()?;
    drop(file);
    node.database.lock().datastore.retain(|key, _| key[..2] != PLACE);
    fs::write(node.home.join("hsm_secret"), SECRET)?;
    node.backup()
}

fn would_0_6_start(node: &mut Node) -> Result<bool> {
    node.kill();
    let file = redb::Database::open(node.notes())?;
    Ok(file.begin_read()?.open_table(OLD_HEADER).is_ok_and(|table| matches!(table.get(()), Ok(Some(_)))))
}

fn lose_the_folder(node: &mut Node) -> Result<()> {
    node.kill();
    fs::remove_file(node.notes())?;
    fs::remove_file(node.home.join("quorumwatch/gateway-tenure.json"))?;
    node.command(&["takeover"]).map(drop)
}

/// Returns whether the start has died, which it does once it has changed so many rows.
fn dies_after(node: &mut Node, changes: usize) -> Result<bool> {
    node.database.lock().changes_left = Some(changes);
    let started = node.start();
    node.kill();
    node.database.lock().changes_left = None;
    match started {
        Err(said) if !said.to_string().contains("the node has died") => Err(said),
        started => Ok(started.is_err()),
    }
}

pub fn is_signed(node: &mut Node, dbid: u64) -> Result<bool> {
    Ok(node.sign_our_commitment(dbid)? != hsm::reply::close_signature(hsm::FALSE_SIGNATURE))
}

pub fn announce(node: &mut Node, dbid: u64, row: &crate::database::Row) -> Result<Vec<u8>> {
    let text = peer::announcement(ChainHash::REGTEST.to_bytes(), 1, Point([3; 33]), Point(PEER), &row.params);
    node.signer().ask(message(4, &[&short(&[&[0; 258][..], &text.0].concat()), &PEER, &dbid.to_be_bytes()]))
}

pub fn a_migration_survives_a_crash_between_any_two_rows(node: &mut Node) -> Result<()> {
    let (old, [up, idle]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(old)?;
    node.forward(up, old, PREIMAGE)?;
    node.stop_replicas(5)?;
    let mut onchaind = node.onchaind(old)?;
    onchaind.daemon.send(daemon::found_preimage(PREIMAGE));
    onchaind.outer.hear()?;
    let encoded = |node: &Node| {
        // The preimage's row goes as soon as the cluster has it.
        let rows = node.database.lock().journal().into_iter().filter(|row| !matches!(row, Row::Preimage(_)));
        Vec::from_iter(rows.map(|row| borsh::to_vec(&row).unwrap()))
    };
    let rows = node.database.lock().journal().len();
    let (expected, before) = (encoded(node), as_in_0_6(node)?);
    ensure!(rows == 5, "the scene lacks a kind of row");
    node.start_replicas(5)?;

    for changes in 0..rows {
        node.restore(&before)?;
        ensure!(dies_after(node, changes)?, "a row is not copied");
        ensure!(would_0_6_start(node)?, "the file is dropped before the datastore has it all");
    }
    for changes in 0..=rows {
        node.restore(&before)?;
        dies_after(node, changes)?;
        node.start()?;
        ensure!(encoded(node) == expected, "the journal has changed after a crash at row {changes}");
        // The signer saves it only after the start, and the next line kills the signer.
        until("the preimage", || {
            node.record(up).is_ok_and(|it| it.preimages().any(|saved| saved == PREIMAGE))
        })?;
        ensure!(!would_0_6_start(node)?, "0.6.0 would start on a journal that is old");
    }
    ensure!(fs::read(node.home.join("hsm_secret"))? != SECRET, "the secret is not sealed");
    lose_the_folder(node)?;
    node.start()?;
    for dbid in [up, idle] {
        node.connect(dbid)?;
        node.receive(dbid, OTHER)?;
    }
    Ok(())
}

/// The old database differs only in what the cluster knows, so the file alone would let it pass.
pub fn a_migration_onto_an_old_database_spoils_nothing(node: &mut Node) -> Result<()> {
    let [down] = node.start_with()?;
    let mut old = node.backup()?.database;
    node.edit(down, |row| (row.add(htlc(Direction::Offered, PREIMAGE)), row.advance()));
    node.row(down).sign(&mut node.channeld(down).signer)?;
    let newest = as_in_0_6(node)?.database;
    old.datastore = newest.datastore.clone();
    *node.database.lock() = old;
    node.refuses_to_start("the database lacks an HTLC")?;
    *node.database.lock() = newest;
    node.start()
}

pub fn a_database_from_before_the_migration_is_old(node: &mut Node) -> Result<()> {
    let [dbid] = node.start_with()?;
    let before = as_in_0_6(node)?.database;
    node.start()?;
    node.connect(dbid)?;
    node.receive(dbid, PREIMAGE)?;
    node.kill();
    *node.database.lock() = before;
    node.refuses_to_start("the node's state is old")?;
    node.command(&["recover"])?;
    node.start()?;
    node.await_freeze(dbid).map(drop)
}

/// The next start is on a host that knows nothing of the order. Each row that is written turns off a check.
pub fn a_recovery_survives_a_crash_between_any_two_rows(node: &mut Node) -> Result<()> {
    let (old, [down, _]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(old)?;
    node.forward(old, down, PREIMAGE)?;
    let backup = node.backup()?;
    node.receive(down, OTHER)?;
    for changes in 0.. {
        node.restore(&backup)?;
        node.command(&["recover"])?;
        let has_died = dies_after(node, changes)?;
        lose_the_folder(node)?;
        if changes == 0 {
            node.refuses_to_start("the node's state is old")?;
            continue;
        }
        node.start()?;
        let is_whole = node.database.lock().journal().iter().all(|row| match row {
            Row::Header(header) => header.recovery == Recovery::Done,
            Row::Channel(entry) => entry.is_abandoned,
            _ => true,
        });
        ensure!(is_whole, "a recovery that died at row {changes} is left half done");
        holds_the_preimage(node, old, down)?;
        if !has_died {
            ensure!(changes == 4, "it has written {changes} rows");
            break;
        }
    }
    Ok(())
}

pub fn a_new_folder_signs_no_unguarded_commitment_before_the_start_is_level(node: &mut Node) -> Result<()> {
    let (up, [down]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(up)?;
    let (incoming, old) = (node.receive(up, PREIMAGE)?, node.backup()?.database);
    node.commit(up, |row| row.remove(incoming, Side::Holder))?;
    node.receive(down, OTHER)?;
    lose_the_folder(node)?;
    let newest = std::mem::replace(&mut *node.database.lock(), old);

    // This start makes the file, which must not make the next one trust it.
    node.launch()?;
    node.await_turn(PATIENCE)?;
    ensure!(!is_signed(node, up)?, "a revoked commitment is signed before the plugin starts");
    node.stop_replicas(3)?;
    node.launch()?;
    node.await_turn(PATIENCE)?;
    match node.start_plugin() {
        Ok(()) => bail!("a revoked commitment can be signed: {}", is_signed(node, up)?),
        Err(said) => ensure!(said.to_string().contains("a new folder needs a majority"), "{said}"),
    }
    node.start_replicas(3)?;
    node.refuses_to_start("the node's state is old")?;
    *node.database.lock() = newest;
    node.start()?;
    ensure!(is_signed(node, up)?, "the newest commitment is not signed");
    Ok(())
}

pub fn an_announcement_is_signed_before_any_row_can_be_read(node: &mut Node) -> Result<()> {
    let (old, [dbid]) = (node.add_unguarded()?, node.start_with()?);
    let both = |node: &mut Node| {
        anyhow::Ok([announce(node, old, &node.row(old))?, announce(node, dbid, &node.row(dbid))?])
    };
    let signed = both(node)?;
    until("its row", || {
        node.database
            .lock()
            .journal()
            .iter()
            .any(|row| matches!(row, Row::Channel(it) if it.announcement.is_some()))
    })?;
    lose_the_folder(node)?;
    node.launch()?;
    node.await_turn(PATIENCE)?;
    ensure!(both(node)? == signed, "a host with no folder announces a channel with the wrong key");
    node.start_plugin()?;
    node.stop_replicas(5)?;
    node.launch()?;
    node.await_turn(PATIENCE)?;
    ensure!(both(node)? == signed, "a host with its folder needs the cluster");
    Ok(())
}

/// The node answers no command while it waits for the signer, and dies before it can.
pub fn a_reply_to_lightningd_waits_for_no_row(node: &mut Node) -> Result<()> {
    let [dbid] = node.start_with()?;
    node.receive(dbid, PREIMAGE)?;
    let (row, shared) = (node.row(dbid), node.database.clone());
    let mut database = shared.lock();
    announce(node, dbid, &row)?;
    database.rows.clear();
    database.closed.push(json!({ "channel_id": row.id().to_string() }));
    node.forget(dbid)?;
    node.kill();
    drop(database);
    node.start()
}
