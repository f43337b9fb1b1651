//! Loads the journal at a start, and writes back what the start has found.

use std::collections::HashSet;

use anyhow::Result;
use channel::Preimage;
use serde_json::json;

use super::{
    channel::Channel,
    journal::{self, Contents, Journal, Row},
    node::Node,
    notes::NoteFile,
    start::Listing,
};
use crate::rules::{
    entry::{Order, Recovery},
    guarded::Guarded,
};

pub struct Loaded {
    /// Otherwise it is new, or from an earlier release's file, and the datastore gets it once the start is level.
    pub is_stored: bool,
    pub preimages: Vec<Preimage>,
}

impl Node {
    pub async fn load_journal(&'static self, listing: &Listing) -> Result<Loaded> {
        let rpc = self.rpc().await;
        let (journal, mut rows) = (Journal::open(rpc).await?, journal::read(rpc).await?);
        let is_stored = rows.iter().any(|row| matches!(row, Row::Header(_)));
        if !is_stored {
            journal.remove(std::mem::replace(&mut rows, self.file(NoteFile::old_journal).await)).wait().await;
        }
        let Contents { header, mut entries, preimages, saved_offers } = rows.into_iter().collect();

        // The node forgets a channel before its row can be written.
        let mut unlisted: Vec<_> = entries
            .iter_mut()
            .filter(|it| !it.is_abandoned && !listing.contains_key(&it.bolt_id()))
            .collect();
        if !unlisted.is_empty() {
            let closed = rpc.list("listclosedchannels", json!({}), "closedchannels").await?;
            let closed: HashSet<_> = closed.iter().filter_map(|row| row["channel_id"].as_str()).collect();
            unlisted.iter_mut().for_each(|it| it.is_abandoned = closed.contains(&*it.bolt_id().to_string()));
        }

        let header = header.unwrap_or_default();
        self.notes.lock().has_recovered |= header.recovery != Recovery::Never;
        *self.header.lock() = header;
        self.payments.lock().saved_offers = saved_offers;
        entries.into_iter().for_each(|entry| self.insert(&Channel::new(Guarded::from_journal(entry))));
        self.recall_secrets(&self.all()).await;
        self.adopt_rows(listing);
        _ = self.journal.set(journal);
        Ok(Loaded { is_stored, preimages })
    }

    /// Once the database is level with the cluster, or `recovers`. After a crash at any point the next start finds
    /// either all of it or a cause to do it again.
    pub async fn store_journal(
        &'static self,
        loaded: Loaded,
        listing: &Listing,
        recovers: bool,
        was_due: bool,
    ) {
        let (journal, entries) = (self.journal(), || self.all().into_iter().map(|channel| channel.row()));
        if was_due {
            self.edit_notes(|notes| notes.agreed.clear()).await;
        }
        if !loaded.is_stored {
            let offers = self.payments.lock().saved_offers.clone();
            let offers = offers.into_iter().map(|(channel, count)| Row::SavedOffers(channel, count));
            let preimages = loaded.preimages.into_iter().map(Row::Preimage);
            journal.put(entries().chain(offers).chain(preimages)).wait().await;
        } else if recovers {
            self.edit_header(|header| header.recovery = Recovery::UnderWay).wait().await;
            journal.put(entries()).wait().await;
        }

        // Both keep it, since the next start may be on an older database or on another host.
        let has_recovered = recovers || self.notes.lock().has_recovered;
        let unguarded: Vec<_> = listing.keys().copied().filter(|id| self.guarded(*id).is_none()).collect();
        let header = self.edit_header(|header| {
            header.unguarded.get_or_insert_default().extend(unguarded);
            header.recovery = if has_recovered { Recovery::Done } else { Recovery::Never };
        });
        header.wait().await;

        self.edit_notes(move |notes| {
            notes.has_recovered = has_recovered;
            (notes.order, notes.has_been_level) = (Order::None, true);
        })
        .await;
        let signed =
            Vec::from_iter(self.all().iter().filter_map(|it| it.with(|rules| rules.entry().announcement)));
        self.file(move |file| file.keep_announcements(&signed).and_then(|()| file.drop_old_journal())).await;
    }
}
