//! Declines each forward that the cluster could not defend, or the store could not hold.
//!
//! LDK cannot take an HTLC back once it is in a commitment, and asks nobody before it forwards. But with
//! `enable_htlc_hold` off, it fails an incoming HTLC that asks to be held, with a temporary error. So each is judged as
//! it arrives, and the handler marks those that must not go on.

use std::{
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use client::{Error, Refusal, Tidings, Undefended};
use lightning::ln::{channelmanager::AChannelManager, msgs::UpdateAddHTLC};

use crate::{
    Notice,
    desk::Desk,
    payments::bursts::{Bursts, Link, Measure},
};

/// The writer answers from memory.
const ASK_EVERY: Duration = Duration::from_millis(50);
/// Declines that are no further apart raise one alarm.
const ONE_EPISODE: Duration = Duration::from_secs(5);

/// LDK judges expiries by its own height. It may lack this many of the cluster's blocks, and more only for as long as
/// a burst takes to read.
const MOST_BLOCKS_BEHIND: u32 = 2;
const TIME_TO_CATCH_UP: Duration = Duration::from_secs(5);
/// An HTLC that comes while it lacks more gets no such time, since it may be about to expire.
const MOST_BLOCKS_IN_A_BURST: u32 = 18;
/// The cluster's height is asked for again before it decides on an HTLC, if it is older than this.
const FRESH: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Forwarding {
    /// Why the cluster or the store takes no forward at all.
    objection: Option<String>,
    /// The node may then forward over a guarded channel that it has yet to open.
    intercepts: bool,
    declined_at: Option<Instant>,
    measure: Option<Measure>,
    /// The greatest height of the cluster's that LDK has had its time for, and the next with when it was heard.
    due_height: u32,
    next_height: Option<(u32, Instant)>,
    /// When a live replica last gave a height.
    height_heard_at: Option<Instant>,
}

impl Forwarding {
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

    /// Returns whether that begins an episode.
    fn note_decline(&mut self, now: Instant) -> bool {
        self.declined_at.replace(now).is_none_or(|then| now > then + ONE_EPISODE)
    }
}

fn describe_lag(lag: u32) -> String {
    format!("LDK is {lag} blocks behind the cluster: check the node's block source")
}

impl Desk {
    /// Why the node would decline any forward.
    pub fn objection_to_forwards(&self, manager: &impl AChannelManager) -> Option<String> {
        let (ours, theirs) = (manager.get_cm().current_best_block().height, self.tidings.lock().height);
        let mut forwarding = self.forwarding.lock();
        // Until its first peer comes, a node may still be catching up.
        let has_had_peer = self.has_handler.load(Ordering::Relaxed);
        let lag = has_had_peer.then(|| forwarding.lag(ours, theirs, Instant::now())).flatten();
        forwarding.objection.clone().or(lag.map(describe_lag))
    }

    pub fn follow_forwarding(&self, manager: &impl AChannelManager) {
        let intercepts = manager.get_cm().get_current_config().accept_intercept_htlcs;
        self.forwarding.lock().intercepts = intercepts;
        self.objection_to_forwards(manager).into_iter().for_each(|cause| self.note_decline(&cause));
        let mut bursts = self.bursts.lock();
        if bursts.is_look_due(Instant::now()) {
            self.look(&mut bursts, manager);
        }
    }

    /// Books an incoming HTLC, and returns whether LDK has to fail it. `pays_node` is asked only if no forward could go on.
    pub fn declines(
        self: &Arc<Self>,
        link: Link,
        htlc: &UpdateAddHTLC,
        manager: &impl AChannelManager,
        pays_node: impl FnOnce() -> bool,
    ) -> bool {
        let lag = self.fresh_tidings().height.saturating_sub(manager.get_cm().current_best_block().height);
        let (mut bursts, sat) = (self.bursts.lock(), htlc.amount_msat / 1000);
        let objection = self
            .objection_to_forwards(manager)
            .or_else(|| (lag > MOST_BLOCKS_IN_A_BURST).then(|| describe_lag(lag)))
            .or_else(|| self.lack_of_room(&mut bursts, link, sat, manager));
        bursts.added(link, htlc.htlc_id, objection.is_none().then_some(sat));
        drop(bursts);
        objection.filter(|_| !pays_node()).inspect(|cause| self.note_decline(cause)).is_some()
    }

    fn lack_of_room(
        &self,
        bursts: &mut Bursts,
        link: Link,
        sat: u64,
        manager: &impl AChannelManager,
    ) -> Option<String> {
        let cover = self.forwarding.lock().measure?.cover;
        let mut needed_sat = bursts.uncovered_need_sat(link, sat, &cover)?;
        if bursts.may_count_too_much(Instant::now()) {
            self.look(bursts, manager);
            needed_sat = bursts.uncovered_need_sat(link, sat, &cover)?;
        }
        Some(format!(
            "on channel {}, {}",
            link.1,
            Undefended::FeeWallet { needed_sat, held_sat: cover.held_sat }
        ))
    }

    fn look(&self, bursts: &mut Bursts, manager: &impl AChannelManager) {
        let measure = self.forwarding.lock().measure;
        let channels = manager.get_cm().list_channels();
        bursts.look(&channels, |id| self.adopted.lock().contains(id), measure, Instant::now());
    }

    fn note_decline(&self, cause: &str) {
        if self.forwarding.lock().note_decline(Instant::now()) {
            self.news.tell(Notice::Alarm { text: format!("forwards are declined: {cause}") });
        }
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

    pub async fn follow_admission(self: Arc<Self>) {
        loop {
            tokio::time::sleep(ASK_EVERY).await;
            // With no majority nothing is signed anyway.
            if self.ask_admission().await == Err(Error::Refused(Refusal::NoMajority)) {
                self.stalls.hear_of_no_majority();
            }
        }
    }

    pub async fn ask_admission(&self) -> Result<(), Error> {
        *self.limiting.terms.limits.lock() = self.cluster.writer.limits().await?;
        let (room, asked_at) = (self.commits.appender.room(), Instant::now());
        let (cover, objection) = if !room.fits_forwards() {
            (None, Some(room.describe()))
        } else if !self.has_channels() && !self.forwarding.lock().intercepts {
            // The cluster has no part in a forward between adopted channels.
            (None, None)
        } else {
            match self.cluster.writer.cover().await {
                Err(Error::Refused(Refusal::Forward(cause))) => (None, Some(cause.to_string())),
                answer => (answer?, None),
            }
        };
        let measure =
            |cover: client::Cover| Some(Measure { cover, as_of: asked_at.checked_sub(cover.age())? });
        let mut forwarding = self.forwarding.lock();
        (forwarding.measure, forwarding.objection) = (cover.and_then(measure), objection);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn declines_raise_another_alarm_only_after_a_pause() {
        let (mut forwarding, start) = (Forwarding::default(), Instant::now());
        let alarms =
            [0, 4, 8, 14].map(|seconds| forwarding.note_decline(start + Duration::from_secs(seconds)));
        assert_eq!(alarms, [true, false, false, true]);
    }
}
