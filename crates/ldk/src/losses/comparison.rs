//! Comparing LDK's channels with the cluster's, and stopping a node that is behind.

use std::{
    collections::{HashMap, HashSet},
    mem,
    sync::atomic::Ordering,
};

use channel::{ChannelId, Point};
use lightning::{
    ln::{channel_state::ChannelDetails, channelmanager::AChannelManager},
    util::ser::Writeable,
};
use memchr::memmem;

use crate::{
    Notice,
    convert::{self, LdkChannelId},
    desk::Desk,
    losses::behind::{self, Age},
    signing::{
        ledger::{Ledger, Stage},
        outbox::{Asked, Fate, Outbox},
    },
    startup::standing::Standing,
};

/// What a start has found, and can act on only once LDK is loaded.
#[derive(Default)]
pub(crate) struct Findings {
    /// Our funding keys in the openings that never reached the cluster. LDK may still have those channels.
    pub lost_openings: Vec<Point>,
    /// The channels that were pruned without the store's knowing. A tombstone cannot show how far one had come.
    pub missed_prunes: Vec<ChannelId>,
    /// See [`crate::signing::fundings`].
    pub held_fundings: Vec<String>,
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

/// The channels of which the manager has none of the points that follow the cluster's commitment. LDK tells no
/// commitment's number, and a copy of a running node's folder can have records that are newer than its manager.
fn outrun(desk: &Desk, manager: &impl AChannelManager) -> HashSet<ChannelId> {
    let mut wanted = HashMap::new();
    for (channel, _) in desk.all() {
        let ledger = channel.ledger.lock();
        let Some(saved) = ledger.found.as_ref().and_then(|found| found.holder_number()) else { continue };
        wanted.extend(
            (saved + 1..=saved + 2).filter_map(|number| Some((ledger.points.get(number)?.0, channel.id))),
        );
    }
    let mut outrun: HashSet<_> = wanted.values().copied().collect();
    if !outrun.is_empty() {
        let bytes = manager.get_cm().encode();
        let points = bytes.windows(size_of::<Point>()).filter(|point| matches!(point[0], 2 | 3));
        points.filter_map(|point| wanted.get(point)).for_each(|id| _ = outrun.remove(id));
    }
    outrun
}

impl Desk {
    /// Lets the signers go ahead, if LDK knows all that the cluster held at the start.
    pub fn compare_with(&self, manager: &impl AChannelManager, channels: &[ChannelDetails]) {
        let open: HashMap<_, _> =
            channels.iter().filter_map(|ldk| Some((convert::name_of(ldk)?, ldk))).collect();
        let has_gone_back = Some(manager.get_cm().current_best_block().height) < self.saved_height();
        let outrun = outrun(self, manager);
        for (channel, is_loaded) in self.all() {
            let mut ledger = channel.ledger.lock();
            let Some(name) = ledger.ldk_name() else { continue };
            if is_behind(&ledger, open.get(&name).copied(), is_loaded)
                || open.contains_key(&name) && outrun.contains(&channel.id)
            {
                self.stop_as_behind(name.0);
            } else if has_gone_back && ledger.stage == Stage::Open && !open.contains_key(&name) {
                self.stop_for_old_chain();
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
        self.end_openings_without_funding(findings.held_fundings, channels);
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
