//! The journal's file.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use channel::ChannelId;
use redb::{Database, DatabaseError, ReadableDatabase, ReadableTable, TableDefinition};

use crate::{
    folder,
    rules::entry::{Entry, Header},
};

/// The names end with the format's number, and the values are in Borsh.
const HEADER: TableDefinition<(), &[u8]> = TableDefinition::new("header 2");
const HEADER_1: TableDefinition<(), &[u8]> = TableDefinition::new("header 1");
const CHANNELS: TableDefinition<u64, &[u8]> = TableDefinition::new("channels 1");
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
        change.delete_table(HEADER_1)?;
        change.commit()?;
        Ok(Self(database))
    }

    pub fn read(&self) -> Result<(Header, Vec<Entry>)> {
        let view = self.0.begin_read()?;
        let channels = view.open_table(CHANNELS)?;
        let entries = channels.iter()?.map(|row| Ok(borsh::from_slice(row?.1.value())?));
        Ok((header(&view.open_table(HEADER)?)?, entries.collect::<Result<_>>()?))
    }

    pub fn edit_header(&self, edit: impl FnOnce(&mut Header)) -> Result<Header> {
        let change = self.0.begin_write()?;
        let mut header = header(&change.open_table(HEADER)?)?;
        edit(&mut header);
        change.open_table(HEADER)?.insert((), &borsh::to_vec(&header)?[..])?;
        change.commit()?;
        Ok(header)
    }

    /// `newest` is called once it is this write's turn, so an older entry never replaces a later one.
    pub(super) fn write<T>(&self, newest: impl FnOnce() -> (Entry, T)) -> Result<T> {
        let change = self.0.begin_write()?;
        let (entry, mark) = newest();
        change.open_table(CHANNELS)?.insert(entry.id.0, &borsh::to_vec(&entry)?[..])?;
        change.commit()?;
        Ok(mark)
    }

    pub(super) fn remove(&self, ids: impl IntoIterator<Item = ChannelId>) -> Result<()> {
        let change = self.0.begin_write()?;
        for id in ids {
            change.open_table(CHANNELS)?.remove(id.0)?;
        }
        Ok(change.commit()?)
    }
}

fn header(table: &impl ReadableTable<(), &'static [u8]>) -> Result<Header> {
    Ok(borsh::from_slice(table.get(())?.context("it has no header")?.value())?)
}

#[cfg(test)]
mod tests {
    use redb::backends::InMemoryBackend;

    use super::*;
    use crate::protocol::peer::BoltId;

    #[test]
    fn a_journal_of_0_5_keeps_its_header() -> Result<()> {
        let database = Database::builder().create_with_backend(InMemoryBackend::new())?;
        let change = database.begin_write()?;
        let stored = [&[1, 1, 0, 0, 0][..], &[7; 32], &[1], &[1, 72, 0]].concat();
        change.open_table(HEADER_1)?.insert((), &stored[..])?;
        change.open_table(CHANNELS)?;
        change.commit()?;

        let header = Journal::migrated(Journal::migrated(database)?.0)?.read()?.0;
        assert_eq!(header.unguarded, Some([BoltId([7; 32])].into()));
        assert_eq!((header.is_recovery_ordered, header.delta, header.has_recovered), (true, Some(72), false));
        Ok(())
    }
}
