//! Declines the node's forwards while the cluster could not defend them, or its store could not hold them.
//!
//! LDK cannot take an HTLC back once it is in a commitment, and asks nobody before it forwards. What it does check is
//! the onward channel's `cltv_expiry_delta`. So each channel's is raised to more than any HTLC can meet, which fails
//! every forward back and tells the network to route elsewhere. The raised value holds the old one, so a standby can
//! put that back.

use std::{
    collections::HashMap,
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use client::{Error, Refusal, Tidings, Undefended};
use lightning::{
    ln::channelmanager::{AChannelManager, MIN_CLTV_EXPIRY_DELTA},
    util::config::ChannelConfigUpdate,
};
use parking_lot::Mutex;

use crate::{
    Notice,
    bursts::{Bursts, Link, Measure},
    desk::Desk,
};

/// The writer answers from memory.
const ASK_EVERY: Duration = Duration::from_millis(50);
/// Each change sends gossip for every channel, so forwards resume only after this long without a refusal. It doubles
/// with each relapse, up to the second, and starts again after twice that.
const SHORTEST_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

/// LDK judges expiries by its own height. It may lack this many of the cluster's blocks, and more only for as long as
/// a burst takes to read.
const MOST_BLOCKS_BEHIND: u32 = 2;
const TIME_TO_CATCH_UP: Duration = Duration::from_secs(5);
/// An HTLC that comes while it lacks more gets no such time, since it may be about to expire.
const MOST_BLOCKS_IN_A_BURST: u32 = 18;
/// The cluster's height is asked for again before it decides on an HTLC, if it is older than this.
const FRESH: Duration = Duration::from_secs(1);

/// LDK forwards no HTLC that expires later than this.
const LONGEST_DELTA: u16 = 2016;
const DECLINED: u16 = 0x8000;
/// LDK honours the delta before the last for five minutes, so the first of two changes raises that one too.
const DECLINING: u16 = 0xc000;

#[derive(Default)]
pub(crate) struct Forwarding {
    /// `None` until the cluster has answered.
    is_open: Option<bool>,
    /// Whether LDK's channels follow that.
    is_applied: bool,
    refused_at: Option<Instant>,
    pause: Duration,
    measure: Option<Measure>,
    /// The greatest height of the cluster's that LDK has had its time for, and the next with when it was heard.
    due_height: u32,
    next_height: Option<(u32, Instant)>,
    /// When a live replica last gave a height.
    height_heard_at: Option<Instant>,
    /// The node takes HTLCs to intercept while forwards are open.
    pub intercepts: bool,
}

impl Forwarding {
    /// Returns whether that changes anything.
    fn hear(&mut self, may_forward: bool, now: Instant) -> bool {
        let since_refusal = self.refused_at.map_or(Duration::MAX, |then| now - then);
        if !may_forward && self.is_open != Some(false) {
            let is_relapse = since_refusal < 2 * LONGEST_PAUSE;
            self.pause = if is_relapse { LONGEST_PAUSE.min(2 * self.pause) } else { SHORTEST_PAUSE };
        }
        if !may_forward {
            self.refused_at = Some(now);
        }
        let is_open = Some(may_forward && since_refusal >= self.pause);
        let has_changed = std::mem::replace(&mut self.is_open, is_open) != is_open;
        self.is_applied &= !has_changed;
        has_changed
    }

    /// By how many blocks LDK lags, if that is too many.
    fn lag(&mut self, ldk_height: u32, cluster_height: u32, now: Instant) -> Option<u32> {
        match self.next_height {
            Some((_, heard_at)) if now < heard_at + TIME_TO_CATCH_UP => {}
            next => {
                self.due_height = next.map_or(cluster_height, |(height, _)| height);
                self.next_height = Some((cluster_height, now));
            }
        }
        self.due_height.min(cluster_height).checked_sub(ldk_height).filter(|lag| *lag > MOST_BLOCKS_BEHIND)
    }

    pub fn note_new_channels(&mut self) {
        self.is_applied &= self.is_open != Some(false);
    }
}

/// The delta that the node gave a channel, unless that shuts it to forwards.
pub(crate) fn own_delta(delta: u16) -> Option<u16> {
    Some(if delta & DECLINED == 0 { delta } else { delta & !DECLINING }).filter(|own| *own <= LONGEST_DELTA)
}

/// The deltas to set in turn.
fn changes(delta: u16, is_open: bool) -> Vec<u16> {
    let Some(own) = own_delta(delta) else { return vec![] };
    let is_raised = delta & DECLINED != 0;
    match is_open {
        // LDK starts with a lower one, takes that for its minimum, and refuses to set it.
        true if is_raised => vec![own.max(MIN_CLTV_EXPIRY_DELTA)],
        false if delta != own | DECLINED => vec![own | DECLINING, own | DECLINED],
        _ => vec![],
    }
}

fn apply(forwarding: &Mutex<Forwarding>, manager: &impl AChannelManager) {
    let is_open = {
        let mut forwarding = forwarding.lock();
        let was_applied = std::mem::replace(&mut forwarding.is_applied, true);
        forwarding.is_open.filter(|_| !was_applied)
    };
    let (Some(is_open), manager) = (is_open, manager.get_cm()) else { return };
    // LDK checks no delta for an HTLC that the node forwards by hand.
    let mut config = manager.get_current_config();
    let was_paused = std::mem::take(&mut forwarding.lock().intercepts);
    let intercepts = config.accept_intercept_htlcs || was_paused;
    forwarding.lock().intercepts = intercepts && !is_open;
    if config.accept_intercept_htlcs != (intercepts && is_open) {
        config.accept_intercept_htlcs = intercepts && is_open;
        manager.set_current_config(config);
    }
    let mut alike = HashMap::<_, Vec<_>>::new();
    for channel in manager.list_channels() {
        if let Some(config) = channel.config {
            alike
                .entry((channel.counterparty.node_id, config.cltv_expiry_delta))
                .or_default()
                .push(channel.channel_id);
        }
    }
    for ((peer, delta), channels) in alike {
        for delta in changes(delta, is_open) {
            let update =
                ChannelConfigUpdate { cltv_expiry_delta: Some(delta), ..ChannelConfigUpdate::default() };
            // It fails if one of them has closed meanwhile.
            if manager.update_partial_channel_config(&peer, &channels, &update).is_err() {
                forwarding.lock().is_applied = false;
            }
        }
    }
}

impl Desk {
    pub fn follow_forwarding(&self, manager: &impl AChannelManager) {
        let (ours, theirs) = (manager.get_cm().current_best_block().height, self.tidings.lock().height);
        // Until its first peer comes, a node may still be catching up.
        let has_had_peer = self.has_handler.load(Ordering::Relaxed);
        let lag = has_had_peer.then(|| self.forwarding.lock().lag(ours, theirs, Instant::now()));
        lag.flatten().into_iter().for_each(|lag| self.object_to_lag(lag));
        let mut bursts = self.bursts.lock();
        if bursts.is_look_due(Instant::now()) {
            self.weigh(&mut bursts, manager);
        }
        apply(&self.forwarding, manager);
    }

    fn object_to_lag(&self, lag: u32) {
        self.hear_objection(Some(format!(
            "LDK is {lag} blocks behind the cluster: check the node's block source"
        )));
    }

    /// The last ones may be from before a pause. It asks only the writer.
    pub fn fresh_tidings(self: &Arc<Self>) -> Tidings {
        if self.forwarding.lock().height_heard_at.is_none_or(|then| then.elapsed() > FRESH) {
            let desk = self.clone();
            drop(self.cluster.block_on_within(FRESH, async move { desk.hear_tidings().await }));
        }
        *self.tidings.lock()
    }

    pub fn hear_of_height(&self, is_known: bool) {
        if is_known {
            self.forwarding.lock().height_heard_at = Some(Instant::now());
        }
    }

    /// When this returns, LDK either declines the HTLCs that the revocation frees, or it knows the chain and the fee
    /// wallet covers them all.
    pub fn prepare_for_revocation(self: &Arc<Self>, link: Link, manager: &impl AChannelManager) {
        let mut bursts = self.bursts.lock();
        if !bursts.begin_revocation(link) {
            return;
        }
        let ours = manager.get_cm().current_best_block().height;
        let lag = self.fresh_tidings().height.saturating_sub(ours);
        if lag > MOST_BLOCKS_IN_A_BURST {
            self.object_to_lag(lag);
        }
        let measure = self.forwarding.lock().measure;
        if measure.is_some_and(|measure| bursts.uncovered_need_sat(&measure.cover).is_some()) {
            self.weigh(&mut bursts, manager);
        }
        apply(&self.forwarding, manager);
    }

    fn weigh(&self, bursts: &mut Bursts, manager: &impl AChannelManager) {
        let measure = self.forwarding.lock().measure;
        let channels = manager.get_cm().list_channels();
        bursts.look(&channels, |id| self.adopted.lock().contains(id), measure, Instant::now());
        if let Some(Measure { cover, .. }) = measure
            && let Some(needed_sat) = bursts.uncovered_need_sat(&cover)
        {
            self.hear_objection(Some(
                Undefended::FeeWallet { needed_sat, held_sat: cover.held_sat }.to_string(),
            ));
        }
    }

    pub async fn follow_admission(self: Arc<Self>) {
        loop {
            tokio::time::sleep(ASK_EVERY).await;
            // With no majority nothing is signed anyway.
            if self.ask_admission().await == Err(Error::Refused(Refusal::NoMajority)) {
                self.stalls.no_majority.notify_waiters();
            }
        }
    }

    pub async fn ask_admission(&self) -> Result<(), Error> {
        *self.limiting.terms.limits.lock() = self.cluster.writer.limits().await?;
        let room = self.commits.as_ref().map(|commits| commits.appender.room());
        let objection = match room.filter(|room| !room.fits_forwards()) {
            Some(room) => Some(room.describe()),
            // The cluster has no part in a forward between adopted channels.
            None if !self.has_channels() => None,
            None => {
                let asked_at = Instant::now();
                let (cover, objection) = match self.cluster.writer.cover().await {
                    Err(Error::Refused(Refusal::Forward(cause))) => (None, Some(cause.to_string())),
                    answer => (answer?, None),
                };
                let measure = |cover: client::Cover| {
                    Some(Measure { cover, as_of: asked_at.checked_sub(Duration::from_millis(cover.age_ms))? })
                };
                self.forwarding.lock().measure = cover.and_then(measure);
                objection
            }
        };
        self.hear_objection(objection);
        Ok(())
    }

    fn hear_objection(&self, objection: Option<String>) {
        if self.forwarding.lock().hear(objection.is_none(), Instant::now()) {
            match objection {
                Some(cause) => {
                    self.news.tell(Notice::Alarm { text: format!("forwards are declined: {cause}") })
                }
                None => self.news.notifier.notify(),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delta_comes_back_from_any_step_and_the_nodes_own_block_is_left_alone() {
        for raised in changes(72, false) {
            assert!(raised > LONGEST_DELTA);
            assert_eq!(changes(raised, true), [72]);
        }
        assert!(changes(72, true).is_empty() && changes(72 | DECLINED, false).is_empty());
        for own_block in [u16::MAX, 0x4000 + 72, 3000] {
            assert!(changes(own_block, true).is_empty() && changes(own_block, false).is_empty());
        }
    }

    #[test]
    fn forwards_stop_at_once_and_resume_later_after_each_relapse() {
        let (mut forwarding, start) = (Forwarding::default(), Instant::now());
        let mut is_open_after = |may_forward, seconds| {
            forwarding.hear(may_forward, start + Duration::from_secs(seconds));
            forwarding.is_open == Some(true)
        };
        assert!(is_open_after(true, 0) && !is_open_after(false, 1));
        assert!(!is_open_after(true, 5) && is_open_after(true, 6));
        assert!(!is_open_after(false, 7) && !is_open_after(true, 16) && is_open_after(true, 17));
        assert!(!is_open_after(false, 2000) && is_open_after(true, 2005));
    }
}
