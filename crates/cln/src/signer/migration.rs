//! Reads the journal of releases up to 0.6.0, which kept it in the host's file.

use anyhow::Result;
use channel::Preimage;
use redb::{ReadableTable, TableDefinition, WriteTransaction};

use super::journal::Row;
use crate::{
    protocol::peer::BoltId,
    rules::entry::{Header, Notes},
};

const HEADER: TableDefinition<(), &[u8]> = TableDefinition::new("header 2");
const HEADER_1: TableDefinition<(), &[u8]> = TableDefinition::new("header 1");
const CHANNELS: TableDefinition<u64, &[u8]> = TableDefinition::new("channels 2");
const CHANNELS_1: TableDefinition<u64, &[u8]> = TableDefinition::new("channels 1");
const PREIMAGES: TableDefinition<[u8; 32], ()> = TableDefinition::new("preimages 1");
const SAVED_OFFERS: TableDefinition<[u8; 32], u64> = TableDefinition::new("saved offers 1");
/// What format 2 has added at the end: no recovery and none agreed, and no points.
const HEADER_GROWTH: &[u8] = &[0; 5];
const CHANNEL_GROWTH: &[u8] = &[0; 4];

pub fn header(file: &WriteTransaction) -> Result<Option<(Header, Notes)>> {
    for (table, growth) in [(HEADER, &[][..]), (HEADER_1, HEADER_GROWTH)] {
        if let Some(stored) = file.open_table(table)?.get(())? {
            let (unguarded, order, delta, has_recovered, agreed) =
                borsh::from_slice(&[stored.value(), growth].concat())?;
            let notes = Notes { order, has_recovered, agreed, has_been_level: false };
            return Ok(Some((Header { unguarded, delta, ..Header::default() }, notes)));
        }
    }
    Ok(None)
}

pub fn rows(file: &WriteTransaction) -> Result<Vec<Row>> {
    let mut rows = Vec::from_iter(header(file)?.map(|(header, _)| Row::Header(header)));
    for (table, growth) in [(CHANNELS, &[][..]), (CHANNELS_1, CHANNEL_GROWTH)] {
        for stored in file.open_table(table)?.iter()? {
            rows.push(Row::Channel(borsh::from_slice(&[stored?.1.value(), growth].concat())?));
        }
    }
    for stored in file.open_table(PREIMAGES)?.iter()? {
        rows.push(Row::Preimage(Preimage(stored?.0.value())));
    }
    for stored in file.open_table(SAVED_OFFERS)?.iter()? {
        let (channel, count) = stored?;
        rows.push(Row::SavedOffers(BoltId(channel.value()), count.value()));
    }
    Ok(rows)
}

/// Those releases refuse a file with no header.
pub fn drop_tables(file: &WriteTransaction) -> Result<()> {
    [HEADER, HEADER_1].into_iter().try_for_each(|table| file.delete_table(table).map(drop))?;
    [CHANNELS, CHANNELS_1].into_iter().try_for_each(|table| file.delete_table(table).map(drop))?;
    file.delete_table(PREIMAGES)?;
    file.delete_table(SAVED_OFFERS)?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use channel::{ChannelId, ChannelParams, Funding, Party, Side, SideSecrets};
    use redb::{Database, backends::InMemoryBackend};

    use super::*;
    use crate::{
        folder,
        rules::entry::Order,
        signer::{journal::Contents, notes::NoteFile},
    };

    /// A real node has left it, while a forward from a guarded channel to an unguarded one was pending.
    #[test]
    fn a_journal_of_0_6_opens_whole() -> Result<()> {
        let folder = tempfile::tempdir()?;
        std::fs::write(
            folder.path().join(folder::NOTES),
            include_bytes!("../../tests/golden/journal-0.6.0"),
        )?;
        let file = NoteFile::open(folder.path())?;
        let Contents { header, entries, saved_offers, .. } = file.old_journal()?.into_iter().collect();
        let (header, [entry]) = (header.expect("it has a header"), &entries[..]) else {
            panic!("it has one channel")
        };
        assert_eq!((header.delta, Vec::from_iter(saved_offers.values())), (Some(40), vec![&2]));
        assert_eq!(header.unguarded, Some(saved_offers.into_keys().collect()));
        let newest = entry.validated.as_ref().expect("it has a commitment");
        assert_eq!((entry.dbid, entry.params.funding.value_sat), (Some(2), 5_000_000));
        assert_eq!(
            Vec::from_iter(newest.holder.commitment.htlcs.iter().map(|it| it.amount_msat)),
            [500_001_000]
        );
        assert_eq!((newest.number(), entry.secrets.len(), entry.points.len()), (2, 1, 32));

        file.drop_old_journal()?;
        assert!(file.old_journal()?.is_empty());
        Ok(())
    }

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
            close_script: Vec::new(),
        };
        // It has no commitment, secret, close or announcement, and is abandoned.
        let entry = borsh::to_vec(&(ChannelId(3), Some(4u64), &params, vec![5u8], [0u8; 11], true))?;
        change.open_table(CHANNELS_1)?.insert(3, &entry[..])?;

        let Contents { header: stored, entries, .. } = rows(&change)?.into_iter().collect();
        let (stored, (_, notes)) = stored.zip(header(&change)?).expect("it has a header");
        assert!(matches!(&entries[..], [entry] if entry.is_abandoned && *entry.params == params));
        assert_eq!((stored.unguarded, stored.delta), (Some([BoltId([7; 32])].into()), Some(72)));
        assert_eq!((notes.order, notes.has_recovered), (Order::Recover, false));
        drop_tables(&change)?;
        assert!(rows(&change)?.is_empty());
        Ok(())
    }
}
