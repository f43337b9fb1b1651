//! Comparing LDK's channels with the cluster's, and stopping a node that is behind.

use std::{collections::HashMap, mem, sync::atomic::Ordering};

use channel::{ChannelId, Point};
use lightning::ln::{channel_state::ChannelDetails, channelmanager::AChannelManager};
use memchr::memmem;

use super::Desk;
use crate::{
    Notice,
    behind::{self, Age},
    convert::{self, LdkChannelId},
    ledger::{Ledger, Stage},
    outbox::{Asked, Fate, Outbox},
    standing::Standing,
};

/// What a start has found, and can act on only once LDK is loaded.
#[derive(Default)]
pub(crate) struct Findings {
    /// Our funding keys in the openings that never reached the cluster. LDK may still have those channels.
    pub lost_openings: Vec<Point>,
    /// The channels that were pruned without the store's knowing. A tombstone cannot show how far one had come.
    pub missed_prunes: Vec<ChannelId>,
}

/// `is_loaded` if LDK has the channel's monitor.
fn is_behind(ledger: &Ledger, open: Option<&ChannelDetails>, is_loaded: bool) -> bool {
    let Some(found) = &ledger.found else { return ledger.outbox.fate == Fate::Recovered && open.is_some() };
    match open {
        _ if behind::is_unused(found) || behind::is_ahead(&ledger.outbox, found) => false,
        Some(ldk) => !behind::ldk_knows(&behind::known_to(ldk), found),
        None => ledger.age == Age::Unproven || !is_loaded && ledger.stage == Stage::Open,
    }
}

impl Desk {
    /// Lets the signers go ahead, if LDK knows all that the cluster held at the start.
    pub fn compare_with(&self, manager: &impl AChannelManager, channels: &[ChannelDetails]) {
        let open: HashMap<_, _> =
            channels.iter().filter_map(|ldk| Some((convert::name_of(ldk)?, ldk))).collect();
        for (channel, is_loaded) in self.all() {
            let mut ledger = channel.ledger.lock();
            let Some(name) = ledger.ldk_name() else { continue };
            if is_behind(&ledger, open.get(&name).copied(), is_loaded) {
                self.stop_as_behind(name.0);
            } else if ledger.age == Age::Unproven {
                // LDK could not vouch for it at a later start, once it has closed the channel.
                ledger.outbox.asked = ledger.signed.as_deref().map(Asked::of);
                ledger.outbox.write(&self.store, channel.id);
            }
        }
        if self.has_stopped.load(Ordering::SeqCst) {
            return;
        }
        let findings = mem::take(&mut *self.findings.lock());
        for key in findings.lost_openings {
            let names = open.keys().filter(|(_, script)| memmem::find(script.as_bytes(), &key.0).is_some());
            // A peer that names this key as its own loses only its own channel.
            names.for_each(|name| self.news.close_quietly(name.clone()));
        }
        self.abandon_unknown_payments(manager, channels, !findings.missed_prunes.is_empty());
        // Until then each start has to find them again.
        if self.earned.lock().is_empty() {
            findings.missed_prunes.iter().for_each(|id| Outbox::retire(&self.store, *id));
        }
        self.may_sign.send_modify(|may| *may = !self.has_stopped.load(Ordering::SeqCst));
    }

    pub fn stop_as_behind(&self, channel: LdkChannelId) {
        if self.stop_signing() {
            Standing::Unknown.write(&self.store);
        }
        self.news.tell(Notice::Behind { channel });
    }

    /// For good. Returns whether that is news.
    pub fn stop_signing(&self) -> bool {
        let had_stopped = self.has_stopped.swap(true, Ordering::SeqCst);
        self.may_sign.send_replace(false);
        !had_stopped
    }
}
