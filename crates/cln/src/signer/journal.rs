//! The journal's file.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use channel::{ChannelId, Point, Preimage};
use redb::{Database, DatabaseError, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};

use crate::{
    folder,
    protocol::peer::BoltId,
    rules::entry::{Entry, Header},
};

/// The names end with the format's number, and the values are in Borsh.
const HEADER: TableDefinition<(), &[u8]> = TableDefinition::new("header 2");
const HEADER_1: TableDefinition<(), &[u8]> = TableDefinition::new("header 1");
const CHANNELS: TableDefinition<u64, &[u8]> = TableDefinition::new("channels 2");
const CHANNELS_1: TableDefinition<u64, &[u8]> = TableDefinition::new("channels 1");
/// Those that the cluster may lack.
const PREIMAGES: TableDefinition<[u8; 32], ()> = TableDefinition::new("preimages 1");
/// Our last revoked commitment on each unguarded channel, by the peer and row from which the stock signer derives it.
const REVOKED: TableDefinition<([u8; 33], u64), u64> = TableDefinition::new("revoked 1");
/// The first of ours that the node has had signed there, which it may have published.
const SIGNED: TableDefinition<([u8; 33], u64), u64> = TableDefinition::new("signed 1");
/// The count of each unguarded channel's offers that a majority is known to have.
const SAVED_OFFERS: TableDefinition<[u8; 32], u64> = TableDefinition::new("saved offers 1");
const CACHE_BYTES: usize = 16 << 20;
/// The signer of a node that has just died may still have the file.
const LAST_RUN_ENDS: Duration = Duration::from_secs(3);

pub struct Journal(Database);

impl Journal {
    /// Leaves one that exists as it is. Only `setup` makes one, so that a start notices its loss.
    pub fn create(folder: &Path) -> Result<()> {
        let path = folder.join(folder::JOURNAL);
        let create = || {
            let new = path.with_extension("new");
            _ = std::fs::remove_file(&new);
            let database = Database::create(&new)?;
            wire::inherit_owner(&std::fs::File::open(&new)?, None)?;
            let change = database.begin_write()?;
            change.open_table(HEADER)?.insert((), &borsh::to_vec(&Header::default())?[..])?;
            change.open_table(CHANNELS)?;
            change.commit()?;
            anyhow::Ok(std::fs::rename(new, &path)?)
        };
        if path.exists() { Ok(()) } else { create().with_context(|| format!("cannot make {path:?}")) }
    }

    pub fn open(folder: &Path) -> Result<Self> {
        let (path, began) = (std::path::absolute(folder.join(folder::JOURNAL))?, Instant::now());
        ensure!(
            path.exists(),
            "{path:?} is missing: put it back, or else run `quorumwatch-cln setup` and `recover`"
        );
        loop {
            match Database::builder().set_cache_size(CACHE_BYTES).open(&path) {
                Err(DatabaseError::DatabaseAlreadyOpen) if began.elapsed() < LAST_RUN_ENDS => {
                    std::thread::sleep(LAST_RUN_ENDS / 100)
                }
                Err(DatabaseError::DatabaseAlreadyOpen) => bail!("{path:?} is in use: stop the node first"),
                opened => {
                    let journal = opened.map_err(Into::into).and_then(Self::migrated);
                    return journal.with_context(|| format!("cannot open {path:?}"));
                }
            }
        }
    }

    fn migrated(database: Database) -> Result<Self> {
        let change = database.begin_write()?;
        if let Some(old) = change.open_table(HEADER_1)?.get(())? {
            let (unguarded, is_recovery_ordered, delta) = borsh::from_slice(old.value())?;
            let header = Header { unguarded, is_recovery_ordered, delta, ..Header::default() };
            change.open_table(HEADER)?.insert((), &borsh::to_vec(&header)?[..])?;
        }
        for row in change.open_table(CHANNELS_1)?.iter()? {
            let ((id, old), no_points) = (row?, [0; 4]);
            change.open_table(CHANNELS)?.insert(id.value(), &[old.value(), &no_points].concat()[..])?;
        }
        change.delete_table(HEADER_1)?;
        change.delete_table(CHANNELS_1)?;
        change.open_table(CHANNELS)?;
        change.open_table(PREIMAGES)?;
        change.open_table(REVOKED)?;
        change.open_table(SIGNED)?;
        change.open_table(SAVED_OFFERS)?;
        change.commit()?;
        Ok(Self(database))
    }

    pub fn read(&self) -> Result<(Header, Vec<Entry>)> {
        let view = self.0.begin_read()?;
        let channels = view.open_table(CHANNELS)?;
        let entries = channels.iter()?.map(|row| Ok(borsh::from_slice(row?.1.value())?));
        Ok((header(&view.open_table(HEADER)?)?, entries.collect::<Result<_>>()?))
    }

    pub fn edit_header(&self, edit: impl FnOnce(&mut Header)) -> Result<()> {
        commit_with_header(self.0.begin_write()?, edit)
    }

    /// All or nothing, since a part could make the old database pass for level.
    pub(super) fn write_recovery(&self, entries: impl IntoIterator<Item = Entry>) -> Result<()> {
        let change = self.0.begin_write()?;
        for entry in entries {
            change.open_table(CHANNELS)?.insert(entry.id.0, &borsh::to_vec(&entry)?[..])?;
        }
        commit_with_header(change, |header| header.has_recovered = true)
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

    pub(super) fn saved_offers(&self, channel: BoltId) -> Result<Option<u64>> {
        Ok(self.0.begin_read()?.open_table(SAVED_OFFERS)?.get(channel.0)?.map(|count| count.value()))
    }

    pub(super) fn note_saved_offers(&self, channel: BoltId, count: u64) -> Result<()> {
        let change = self.0.begin_write()?;
        change.open_table(SAVED_OFFERS)?.insert(channel.0, count)?;
        Ok(change.commit()?)
    }

    /// `newest` is called once it is this write's turn, so an older entry never replaces a later one.
    pub(super) fn write<T>(&self, newest: impl FnOnce() -> (Entry, T)) -> Result<T> {
        let change = self.0.begin_write()?;
        let (entry, mark) = newest();
        change.open_table(CHANNELS)?.insert(entry.id.0, &borsh::to_vec(&entry)?[..])?;
        change.commit()?;
        Ok(mark)
    }

    pub(super) fn preimages(&self) -> Result<Vec<Preimage>> {
        self.0.begin_read()?.open_table(PREIMAGES)?.iter()?.map(|row| Ok(Preimage(row?.0.value()))).collect()
    }

    pub(super) fn set_preimages(&self, preimages: &[Preimage], are_kept: bool) -> Result<()> {
        let change = self.0.begin_write()?;
        for Preimage(bytes) in preimages {
            let mut table = change.open_table(PREIMAGES)?;
            _ = if are_kept { table.insert(bytes, ())? } else { table.remove(bytes)? };
        }
        Ok(change.commit()?)
    }

    pub(super) fn remove(&self, ids: impl IntoIterator<Item = ChannelId>) -> Result<()> {
        let change = self.0.begin_write()?;
        for id in ids {
            change.open_table(CHANNELS)?.remove(id.0)?;
        }
        Ok(change.commit()?)
    }
}

fn marks(change: &WriteTransaction, peer: Point, dbid: u64) -> Result<[Option<u64>; 2]> {
    let read =
        |table| anyhow::Ok(change.open_table(table)?.get((peer.0, dbid))?.map(|number| number.value()));
    Ok([read(REVOKED)?, read(SIGNED)?])
}

fn commit_with_header(change: WriteTransaction, edit: impl FnOnce(&mut Header)) -> Result<()> {
    let mut header = header(&change.open_table(HEADER)?)?;
    edit(&mut header);
    change.open_table(HEADER)?.insert((), &borsh::to_vec(&header)?[..])?;
    Ok(change.commit()?)
}

fn header(table: &impl ReadableTable<(), &'static [u8]>) -> Result<Header> {
    Ok(borsh::from_slice(table.get(())?.context("it has no header")?.value())?)
}

#[cfg(test)]
mod tests {
    use channel::{ChannelParams, Funding, Party, Side, SideSecrets};
    use redb::backends::InMemoryBackend;

    use super::*;

    #[test]
    fn a_journal_of_0_5_opens_whole() -> Result<()> {
        let database = Database::builder().create_with_backend(InMemoryBackend::new())?;
        let change = database.begin_write()?;
        let stored = [&[1, 1, 0, 0, 0][..], &[7; 32], &[1], &[1, 72, 0]].concat();
        change.open_table(HEADER_1)?.insert((), &stored[..])?;
        let keys = SideSecrets::from_hash(Side::Holder, blake3::Hasher::new().finalize_xof()).basepoints();
        let (party, funding) =
            (Party { keys, to_self_delay: 144 }, Funding { txid: [8; 32], vout: 1, value_sat: 9 });
        let params = ChannelParams {
            funding,
            holder_is_funder: true,
            holder: party,
            counterparty: party,
            limits: None,
        };
        // It has no commitment, secret, close or announcement, and is abandoned.
        let entry = borsh::to_vec(&(ChannelId(3), Some(4u64), &params, vec![5u8], [0u8; 11], true))?;
        change.open_table(CHANNELS_1)?.insert(3, &entry[..])?;
        change.commit()?;

        let (header, entries) = Journal::migrated(Journal::migrated(database)?.0)?.read()?;
        assert!(matches!(&entries[..], [entry] if entry.is_abandoned && *entry.params == params));
        assert_eq!(header.unguarded, Some([BoltId([7; 32])].into()));
        assert_eq!((header.is_recovery_ordered, header.delta, header.has_recovered), (true, Some(72), false));
        Ok(())
    }
}
