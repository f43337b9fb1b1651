//! Our own secrets on adopted channels, as peers show them in `channel_reestablish`.

use channel::Revocation;
use lightning::sign::ChannelSigner;

use super::Adoption;
use crate::{
    Notice,
    convert::{self, KeysId, LdkChannelId},
    desk::proofs::PATIENCE,
    standing::Standing,
};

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
            self.keep_proof(channel);
        }
        is_revoked
    }

    /// A peer that has closed shows it to no later start, and the node may exit as soon as it is told.
    fn keep_proof(&self, channel: LdkChannelId) {
        let (store, ticket) = (self.store.clone(), Standing::save_proof(&self.store.commits, channel));
        self.store.desk.cluster.runtime.spawn(async move {
            let saved = || store.commits.appender.saved(ticket);
            if tokio::time::timeout(PATIENCE, saved()).await.is_err() {
                let text = format!(
                    "the proof that our commitment of channel {channel} is revoked is not saved yet: if the node \
                     ends now, start it again only to recover"
                );
                store.desk.news.tell(Notice::Alarm { text });
                drop(saved().await);
            }
            store.desk.news.tell(Notice::Behind { channel });
        });
    }
}
