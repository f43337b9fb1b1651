//! Our own secrets, as peers show them in `channel_reestablish`. One that was never released proves that state is lost.

use std::{mem, sync::Arc, time::Duration};

use channel::{Revocation, Secret};
use client::{Error, Verdict, Writer};
use lightning::{ln::msgs::ChannelReestablish, sign::ChannelSigner};

use crate::{
    convert::{self, KeysId, LdkChannelId},
    desk::{Desk, Guarded},
    losses::hearing,
    signing::adopted::Adoption,
};

/// Few enough that the channels' steps do not queue behind them.
pub(crate) const AT_ONCE: usize = 16;
/// The peer's messages wait meanwhile. One that is hung up on can connect again.
pub(crate) const PATIENCE: Duration = Duration::from_secs(2);

pub(crate) fn secret_in(greeting: &ChannelReestablish) -> Option<Revocation> {
    let number = greeting.next_remote_commitment_number.checked_sub(1)?;
    let is_a_number = number == convert::number(!number);
    is_a_number.then_some(Revocation { number, secret: Secret(greeting.your_last_per_commitment_secret) })
}

impl Desk {
    /// Shows the cluster a peer's secret. Returns whether LDK may see it, which would panic on a proof.
    pub fn hear_secret(self: &Arc<Self>, channel: &Arc<Guarded>, secret: Revocation) -> bool {
        if !channel.ledger.lock().would_be_behind(secret) {
            self.show_later(channel, secret);
            return true;
        }
        let id = channel.id;
        let verdict = self.cluster.insist_within(PATIENCE, move |writer| writer.check_secret(id, secret));
        match verdict {
            Ok(verdict) => self.act_on(verdict, channel),
            // The peer may never greet again.
            Err(_) => self.show_later(channel, secret),
        }
        verdict == Ok(Verdict::NotOurs)
    }

    /// For a secret that the node has not released.
    fn act_on(&self, verdict: Verdict, channel: &Guarded) {
        let name = channel.ledger.lock().ldk_name().filter(|_| verdict != Verdict::NotOurs);
        name.into_iter().for_each(|(id, _)| self.stop_as_behind(id));
    }

    /// Even one that the node has released itself may be news to the cluster.
    fn show_later(self: &Arc<Self>, channel: &Arc<Guarded>, secret: Revocation) {
        let mut ledger = channel.ledger.lock();
        if ledger.greeting.replace(secret) == Some(secret) || mem::replace(&mut ledger.is_proof_queued, true)
        {
            return;
        }
        let (desk, channel) = (self.clone(), channel.clone());
        self.cluster.runtime.spawn(async move {
            let _turn = desk.proof_turns.acquire().await;
            let secret = {
                let mut ledger = channel.ledger.lock();
                ledger.is_proof_queued = false;
                ledger.greeting.unwrap_or(secret)
            };
            let verdict = desk.cluster.insist(|writer| writer.check_secret(channel.id, secret)).await;
            if let Some(verdict) = verdict.ok().filter(|_| channel.ledger.lock().would_be_behind(secret)) {
                desk.act_on(verdict, &channel);
            }
        });
    }
}

/// Shows the newest that the node has of that channel.
pub(crate) async fn show_secrets(writer: &Writer, channel: &Guarded) -> Result<(), Error> {
    let secrets = channel.ledger.lock().newest_secrets();
    for secret in secrets.into_iter().flatten() {
        writer.check_secret(channel.id, secret).await?;
    }
    Ok(())
}

/// LDK tells a closed channel's commitment number only by asking for its signature, before or after the peer's greeting.
#[derive(Default)]
pub(crate) struct Numbers {
    /// Of the commitment that LDK wants signed.
    asked: Option<u64>,
    /// Of the newest secret of ours that any greeting has shown.
    revoked: Option<u64>,
}

/// The cluster has no keys for adopted channels, so the node judges their secrets itself.
impl Adoption {
    /// Returns whether LDK may see the secret. `ours` is the number of our commitment, if LDK has the channel open.
    pub fn hear_secret(
        &self,
        channel: LdkChannelId,
        keys_id: KeysId,
        shown: Revocation,
        ours: Option<u64>,
    ) -> bool {
        let signer = self.provider.derive_channel_signer(keys_id);
        signer.release_commitment_secret(convert::number(shown.number)) != Ok(shown.secret.0)
            || !self.stops_if_revoked(channel, keys_id, |numbers| {
                numbers.revoked = numbers.revoked.max(Some(shown.number));
                ours.or(numbers.asked)
            })
    }

    /// For the commitment that LDK wants signed.
    pub fn is_revoked(&self, channel: LdkChannelId, keys_id: KeysId, number: u64) -> bool {
        self.stops_if_revoked(channel, keys_id, |numbers| Some(*numbers.asked.insert(number)))
    }

    /// `learn` returns the number of our commitment.
    fn stops_if_revoked(
        &self,
        channel: LdkChannelId,
        keys_id: KeysId,
        learn: impl FnOnce(&mut Numbers) -> Option<u64>,
    ) -> bool {
        let is_revoked = {
            let mut all = self.numbers.lock();
            let numbers = all.entry(keys_id).or_default();
            learn(numbers).is_some_and(|ours| Some(ours) <= numbers.revoked)
        };
        if is_revoked && self.store.desk.stop_signing() {
            hearing::begin(&self.store, channel);
        }
        is_revoked
    }
}
