//! A node whose cluster turns out to have been rolled back.

use std::{
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use client::{ChannelId, Error};
use lightning::chain::channelmonitor::MonitorEvent;

use crate::{
    AChainMonitor, Notice, StartError, convert::LdkChannelId, desk::Desk, payments::watch::MonitorEvents,
};

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// After a blackout, a start waits this long for its peers before it writes.
const TIME_TO_GREET: Duration = Duration::from_secs(5);

impl Desk {
    pub async fn hear_tidings(&self) -> Result<(), Error> {
        let mut new = self.cluster.insist(client::Writer::tidings).await?;
        self.commits.appender.hear_of_room(&new);
        let (mut tidings, has_height) = (self.tidings.lock(), new.height != 0);
        // Every height is doubted for a moment after a burst of blocks.
        if !has_height {
            new.height = tidings.height;
        }
        let frees_offers = new.frees_offers_since(&tidings);
        *tidings = new;
        drop(tidings);
        if frees_offers {
            self.news.notifier.notify();
        }
        self.hear_of_height(has_height);
        Ok(())
    }

    /// The machines may be images from the window, so the peers get their say before anything is built on them.
    pub fn hold_writes_after_a_blackout(self: &Arc<Self>) {
        if !self.tidings.lock().awaits_proof {
            return;
        }
        self.follows_a_blackout.store(true, Ordering::Relaxed);
        self.commits.appender.holds.send_modify(|holds| *holds += 1);
        let (desk, began) = (self.clone(), Instant::now());
        self.cluster.runtime.spawn(async move {
            let is_held = || match desk.has_stopped.load(Ordering::SeqCst) {
                // An adopted peer's proof is kept nowhere else.
                true => !desk.only_listens(),
                false => began.elapsed() < TIME_TO_GREET,
            };
            while desk.awaits_greeting() && is_held() {
                tokio::time::sleep(LOOK_EVERY).await;
            }
            desk.commits.appender.holds.send_modify(|holds| *holds -= 1);
        });
    }

    /// No peer greets on a closed channel, so there the cluster has to judge the commitment on the chain. It is for the
    /// monitors' events, before the manager has them, which may then forward or refund what waited for that channel.
    pub fn hold_writes_for_closes(self: &Arc<Self>, events: &[MonitorEvents], monitors: &impl AChainMonitor) {
        if !self.follows_a_blackout.load(Ordering::Relaxed) {
            return;
        }
        let is_spend = |event: &MonitorEvent| matches!(event, MonitorEvent::CommitmentTxConfirmed(_));
        for (_, id, ..) in events.iter().filter(|(_, _, events, _)| events.iter().any(is_spend)) {
            let script = monitors.look_at(*id, |monitor| monitor.get_funding_script());
            if let Some(channel) = script.and_then(|script| self.funded_by(&script)) {
                self.commits.appender.holds.send_modify(|holds| *holds += 1);
                self.cluster.runtime.spawn(self.clone().await_judgement(channel.id, *id));
            }
        }
    }

    /// During its wait for a proof, the cluster seals a closed channel only if its record explains the close.
    async fn await_judgement(self: Arc<Self>, id: ChannelId, name: LdkChannelId) {
        // An adopted peer's proof has to be saved.
        while !self.only_listens() {
            let awaits_proof = self.tidings.lock().awaits_proof;
            let record = self.cluster.writer.view(id).await.map(|view| view.record);
            match record {
                Ok(record) if record.is_in_doubt() && !self.only_listens() => {
                    return self.stop_as_behind(name);
                }
                Ok(record) if record.is_closing() => break,
                _ if !awaits_proof => break,
                _ => tokio::time::sleep(LOOK_EVERY).await,
            }
        }
        self.commits.appender.holds.send_modify(|holds| *holds -= 1);
    }

    /// A proof is final, and the replica that has it tells the others, so the node need not stay up.
    pub async fn end_after_a_rollback(self: Arc<Self>) -> Result<(), Error> {
        while !self.tidings.lock().is_behind {
            if self.commits.is_forked() {
                self.stop_signing();
                self.news.tell(Notice::Alarm { text: StartError::Forked.to_string() });
                self.news.tell(Notice::Behind { channel: LdkChannelId::new_zero() });
                return Ok(());
            }
            tokio::time::sleep(LOOK_EVERY).await;
            self.hear_tidings().await?;
        }
        self.stop_signing();
        let text = "the cluster is proven to be behind, so the node signs nothing more";
        self.news.tell(Notice::Alarm { text: text.to_owned() });

        self.news.tell(Notice::Behind { channel: LdkChannelId::new_zero() });
        Ok(())
    }
}
