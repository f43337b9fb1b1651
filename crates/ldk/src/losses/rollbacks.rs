//! A node whose cluster turns out to have been rolled back.

use std::{
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use client::Error;

use crate::{Notice, StartError, convert::LdkChannelId, desk::Desk};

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
        self.commits.appender.is_held.send_replace(true);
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
            desk.commits.appender.is_held.send_replace(false);
        });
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
