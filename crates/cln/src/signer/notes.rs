//! The file of what this host knows that must outlive a restore of the node's database. It may be missing or old.

use std::{
    collections::HashMap,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use channel::{Announcement, Point, Revocation, Secret, Signature};
use redb::{Database, DatabaseError, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};

use super::{journal::Row, migration};
use crate::{folder, rules::entry::Notes};

/// The names end with the format's number. This value is in Borsh.
const NOTES: TableDefinition<(), &[u8]> = TableDefinition::new("notes 1");
/// Our last revoked commitment on each unguarded channel, by the peer and row from which the stock signer derives it.
const REVOKED: TableDefinition<([u8; 33], u64), u64> = TableDefinition::new("revoked 1");
/// The first of ours that the node has had signed there, which it may have published.
const SIGNED: TableDefinition<([u8; 33], u64), u64> = TableDefinition::new("signed 1");
/// A copy of the journal's signatures, which the node can ask for before it shows any row.
const ANNOUNCEMENTS: TableDefinition<&[u8], [u8; 64]> = TableDefinition::new("announcements 1");
/// The last secret that the cluster has released on each guarded channel, by our funding key. It may lag a little.
const RELEASED: TableDefinition<[u8; 33], (u64, [u8; 32])> = TableDefinition::new("released 1");
const CACHE_BYTES: usize = 16 << 20;
/// The signer of a node that has just died may still have the file.
const LAST_RUN_ENDS: Duration = Duration::from_secs(3);

pub type Released = HashMap<Point, Revocation>;

pub struct NoteFile(Database);

impl NoteFile {
    /// Makes it if it is missing.
    pub fn open(folder: &Path) -> Result<Self> {
        let (path, began) = (std::path::absolute(folder.join(folder::NOTES))?, Instant::now());
        let create = || {
            let new = path.with_extension("new");
            _ = std::fs::remove_file(&new);
            drop(Database::create(&new)?);
            wire::inherit_owner(&std::fs::File::open(&new)?, None)?;
            std::fs::rename(new, &path)?;
            anyhow::Ok(std::fs::File::open(folder)?.sync_all()?)
        };
        if !path.exists() {
            create().with_context(|| format!("cannot make {path:?}: run `quorumwatch-cln setup` first"))?;
        }
        loop {
            match Database::builder().set_cache_size(CACHE_BYTES).open(&path) {
                Err(DatabaseError::DatabaseAlreadyOpen) if began.elapsed() < LAST_RUN_ENDS => {
                    std::thread::sleep(LAST_RUN_ENDS / 100)
                }
                Err(DatabaseError::DatabaseAlreadyOpen) => bail!("{path:?} is in use: stop the node first"),
                opened => return opened.map(Self).with_context(|| format!("cannot open {path:?}")),
            }
        }
    }

    pub fn read(&self) -> Result<Notes> {
        // Unlike a view, a change that is dropped takes a missing table for an empty one.
        notes(&self.0.begin_write()?)
    }

    pub fn edit(&self, edit: impl FnOnce(&mut Notes)) -> Result<()> {
        let change = self.0.begin_write()?;
        let mut notes = notes(&change)?;
        edit(&mut notes);
        change.open_table(NOTES)?.insert((), &borsh::to_vec(&notes)?[..])?;
        Ok(change.commit()?)
    }

    /// Notes that our commitment is to be revoked, unless it may have been published. Returns whether it may be.
    pub(super) fn revoke(&self, peer: Point, dbid: u64, number: u64) -> Result<bool> {
        let change = self.0.begin_write()?;
        let [revoked, signed] = marks(&change, peer, dbid)?;
        let is_allowed = signed.is_none_or(|signed| number < signed);
        if is_allowed && revoked < Some(number) {
            change.open_table(REVOKED)?.insert((peer.0, dbid), number)?;
            change.commit()?;
        }
        Ok(is_allowed)
    }

    /// Notes that it is to be signed, unless it is revoked. Returns whether it may be.
    pub(super) fn sign(&self, peer: Point, dbid: u64, number: u64) -> Result<bool> {
        let change = self.0.begin_write()?;
        let [revoked, signed] = marks(&change, peer, dbid)?;
        let is_allowed = revoked < Some(number);
        if is_allowed && signed.is_none_or(|signed| number < signed) {
            change.open_table(SIGNED)?.insert((peer.0, dbid), number)?;
            change.commit()?;
        }
        Ok(is_allowed)
    }

    pub fn released(&self) -> Result<Released> {
        let (change, mut all) = (self.0.begin_write()?, Released::new());
        for stored in change.open_table(RELEASED)?.iter()? {
            let (key, value) = stored?;
            let (number, secret) = value.value();
            all.insert(Point(key.value()), Revocation { number, secret: Secret(secret) });
        }
        Ok(all)
    }

    pub(super) fn keep_released(&self, newer: &Released) -> Result<()> {
        let change = self.0.begin_write()?;
        for (key, last) in newer {
            change.open_table(RELEASED)?.insert(key.0, (last.number, last.secret.0))?;
        }
        Ok(change.commit()?)
    }

    pub(super) fn announcement(&self, text: &Announcement) -> Result<Option<Signature>> {
        let table = match self.0.begin_read()?.open_table(ANNOUNCEMENTS) {
            Err(redb::TableError::TableDoesNotExist(_)) => return Ok(None),
            table => table?,
        };
        Ok(table.get(&text.0[..])?.map(|signature| Signature(signature.value())))
    }

    pub(super) fn keep_announcements(&self, signed: &[(Announcement, Signature)]) -> Result<()> {
        let change = self.0.begin_write()?;
        for (text, signature) in signed {
            change.open_table(ANNOUNCEMENTS)?.insert(&text.0[..], signature.0)?;
        }
        Ok(change.commit()?)
    }

    /// The journal that an earlier release has kept in this file.
    pub(super) fn old_journal(&self) -> Result<Vec<Row>> {
        migration::rows(&self.0.begin_write()?)
    }

    pub(super) fn drop_old_journal(&self) -> Result<()> {
        let change = self.0.begin_write()?;
        migration::drop_tables(&change)?;
        Ok(change.commit()?)
    }
}

fn notes(change: &WriteTransaction) -> Result<Notes> {
    let stored = change.open_table(NOTES)?.get(())?.map(|notes| borsh::from_slice(notes.value()));
    match stored {
        Some(notes) => Ok(notes?),
        None => Ok(migration::header(change)?.map(|(_, notes)| notes).unwrap_or_default()),
    }
}

fn marks(change: &WriteTransaction, peer: Point, dbid: u64) -> Result<[Option<u64>; 2]> {
    let read =
        |table| anyhow::Ok(change.open_table(table)?.get((peer.0, dbid))?.map(|number| number.value()));
    Ok([read(REVOKED)?, read(SIGNED)?])
}
