//! Keeps each guarded channel's last secret on the host too. The journal goes back with the database, so only this can
//! show a database and a cluster that were restored together to be old.

use std::{sync::Arc, time::Duration};

use super::{
    channel::Channel,
    node::Node,
    notes::{NoteFile, Released},
};

/// No update waits for it. A backup is hardly younger.
const NOTE_EVERY: Duration = Duration::from_secs(1);

impl Node {
    /// Before these are compared with the database or the cluster.
    pub async fn recall_secrets(&'static self, channels: &[Arc<Channel>]) {
        let noted = self.file(NoteFile::released).await;
        for channel in channels {
            if let Some(last) = noted.get(&channel.params.holder.keys.funding) {
                channel.with(|rules| rules.learn_released(*last));
            }
        }
    }

    pub async fn keep_noting_secrets(&'static self) {
        let mut noted = self.file(NoteFile::released).await;
        loop {
            let newer = |channel: Arc<Channel>| {
                let key = channel.params.holder.keys.funding;
                let last = channel.with(|rules| rules.entry().secrets.last().copied())?;
                noted.get(&key).is_none_or(|it| it.number < last.number).then_some((key, last))
            };
            let newer: Released = self.all().into_iter().filter_map(newer).collect();
            if !newer.is_empty() {
                noted.extend(&newer);
                self.file(move |file| file.keep_released(&newer)).await;
            }
            tokio::time::sleep(NOTE_EVERY).await;
        }
    }
}
