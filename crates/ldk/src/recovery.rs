//! What becomes of a node that is behind the cluster: it signs nothing, or gives those channels up.

use std::{
    collections::{HashMap, HashSet},
    mem,
    sync::Arc,
    time::Duration,
};

use channel::{Htlc, PaymentHash};
use lightning::ln::channel_state::ChannelDetails;
use memchr::memmem;

use crate::{
    Notice, StartError,
    adopted::Adoption,
    adopted_updates::Updates,
    behind::{self, Age},
    convert,
    desk::{Desk, Guarded},
    ledger::Stage,
    outbox::Asked,
    runs::Standing,
    store::Commits,
};

pub(crate) const LOST: &str = "the peer has proved that the node has lost state";
/// Full disks refuse the mark for as long as they are full, and the node has channels to look after meanwhile.
const MARK_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IfBehind {
    Stop,
    Recover,
}

/// Replicas that are behind save nothing, and the proof that they have puts every channel in doubt.
async fn is_overdue(saved: impl Future<Output = ()>, cluster_is_behind: impl Future<Output = ()>) -> bool {
    tokio::select! {
        () = saved => false,
        () = cluster_is_behind => false,
        () = tokio::time::sleep(MARK_PATIENCE) => true,
    }
}

impl Desk {
    /// Tells every later start of this recovery, though the log may be held back for a minute.
    pub fn save_recovery(self: &Arc<Self>, commits: &Commits) -> Result<(), StartError> {
        commits.proofs.keep_recovery(&self.cluster, self.losses.lock().logged_recovery);
        let (desk, saved) = (self.clone(), commits.proofs.saved());
        Ok(self.cluster.block_on(async move |_| {
            if is_overdue(saved, desk.until_cluster_is_behind()).await {
                let text =
                    "this recovery is not saved yet: if the node ends now, start it again only to recover";
                desk.news.tell(Notice::Alarm { text: text.to_owned() });
            }
            Ok(())
        })?)
    }

    /// Compares the channels that LDK has open with what the cluster held at the start, and lets the signers go
    /// ahead if nothing speaks against it. `own` has the hashes of the node's own payments.
    pub fn compare_with(
        &self,
        open: &[ChannelDetails],
        own: &HashSet<PaymentHash>,
        adoption: Option<&Adoption>,
    ) {
        self.expect_greetings(open);
        self.resume_losses(open, own);
        adoption.iter().for_each(|adoption| adoption.resume(open));
        let open: HashMap<_, _> = open.iter().filter_map(|ldk| Some((convert::name_of(ldk)?, ldk))).collect();
        let mut may_sign = true;
        for (channel, is_loaded) in self.all() {
            let mut ledger = channel.ledger.lock();
            let Some(found) = ledger.found.clone() else { continue };
            let known = open.get(&convert::ldk_name(&found.params)).map(|ldk| behind::known_to(ldk));
            let is_behind = match &known {
                _ if ledger.age == Age::Behind => true,
                _ if behind::is_unused(&found) || behind::is_ahead(&ledger.outbox, &found) => false,
                Some(known) => !behind::ldk_knows(known, &found),
                None => ledger.age == Age::Unproven || !is_loaded && ledger.stage == Stage::Open,
            };
            if is_behind {
                drop(ledger);
                may_sign &=
                    self.is_behind_on(&channel, known.iter().flatten().map(|known| known.htlc).collect());
            } else if ledger.age == Age::Unproven {
                // LDK could not vouch for it at a later start, once it has closed the channel.
                ledger.outbox.asked = found.counterparty.last().map(|signed| Asked::of(signed));
                ledger.outbox.write(&self.store, channel.id);
            }
        }
        self.act_on_kept_proofs();
        for key in mem::take(&mut *self.lost_openings.lock()) {
            let names = open.keys().filter(|(_, script)| memmem::find(script.as_bytes(), &key.0).is_some());
            // A peer that names this key as its own loses only its own channel.
            names.for_each(|name| self.news.close_quietly(name.clone()));
        }
        if let Some(adoption) = adoption {
            let updates = open.values().filter_map(|ldk| {
                Some((self.adopted.lock().keys_of(ldk.channel_id)?, Updates::at_start(ldk)?))
            });
            let updates = updates.collect();
            *adoption.updates.lock() = updates;
        }
        self.may_sign.send_modify(|may| *may = may_sign && !self.has_stopped());
    }

    /// A peer that has closed since its proof never shows it again. A plain start runs on, so that the others can.
    fn act_on_kept_proofs(&self) {
        let is_recovery = self.if_behind == IfBehind::Recover;
        // The proof may be of a channel that the backup lacks.
        let is_backup = self.commits.iter().any(|it| it.appender.origin.worst_standing() == Standing::Behind);
        if is_recovery {
            self.doubt_for_recovery();
        } else if is_backup {
            self.doubt_adopted_channels();
        }
        self.commits.iter().for_each(|commits| self.log_recovery(commits.proofs.last_recovery()));
        for (channel, _) in self.all() {
            let ledger = channel.ledger.lock();
            let (is_proven_lost, is_cluster_behind) = (ledger.is_proven_lost, ledger.is_cluster_behind);
            drop(ledger);
            if is_recovery && is_cluster_behind {
                self.give_up_to_peer(&channel);
            } else if is_proven_lost {
                self.record_loss(convert::keys_id(channel.id));
            }
        }
    }

    /// In a recovery, for a channel of which the cluster may know no more than the node.
    pub fn give_up_to_peer(&self, channel: &Guarded) {
        self.record_loss(convert::keys_id(channel.id));
        let mut ledger = channel.ledger.lock();
        if !mem::replace(&mut ledger.outbox.is_given_up, true) {
            ledger.outbox.write(&self.store, channel.id);
        }
        drop(ledger);
        self.refuse(channel.id, LOST.to_owned());
    }

    /// Returns whether the node may go on with its other channels.
    pub fn is_behind_on(&self, channel: &Guarded, mut known_to_node: Vec<Htlc>) -> bool {
        let mut ledger = channel.ledger.lock();
        let (Some(name), Some(found)) = (ledger.ldk_name(), ledger.found.clone()) else { return true };
        if !ledger.outbox.is_given_up && self.if_behind == IfBehind::Stop {
            self.may_sign.send_replace(false);
            self.news.tell(Notice::Behind { channel: name.0 });
            return false;
        }
        known_to_node.extend(ledger.outbox.holder.iter().flat_map(|holder| holder.commitment.htlcs.iter()));
        if !ledger.outbox.is_given_up {
            self.doubt_payments(known_to_node.iter().chain(found.live_htlcs()));
        }
        let outbox = &mut ledger.outbox;
        outbox.is_given_up = true;
        outbox.preimages.extend(&self.contested.lock().paid);
        outbox.preimages.sort_unstable();
        outbox.preimages.dedup();
        outbox.write(&self.store, channel.id);
        if ledger.stage == Stage::Open {
            ledger.reach(Stage::Refused);
            ledger.wants_force_close = true;
            channel.changed.notify_one();
        }
        // The cluster's own freeze has been told already.
        if ledger.stage != Stage::Frozen {
            self.news.tell_ended(name, |channel| Notice::Frozen { channel });
        }
        drop(ledger);
        self.contested.lock().insert(&found, &known_to_node);
        true
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    #[tokio::test]
    async fn a_mark_that_is_never_saved_does_not_hold_up_the_start() {
        assert!(!is_overdue(ready(()), pending()).await && !is_overdue(pending(), ready(())).await);
        let waited = tokio::time::timeout(Duration::from_secs(30), is_overdue(pending(), pending())).await;
        assert_eq!(waited, Ok(true));
    }
}
