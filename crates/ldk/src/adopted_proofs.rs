//! Telling whether an adopted channel's commitment is revoked, which only its peer knows.

use std::time::Duration;

use bitcoin::secp256k1::PublicKey;
use futures_util::FutureExt;
use lightning::{
    ln::{channel_state::ChannelDetails, msgs::ChannelReestablish},
    sign::ChannelSigner,
};

use crate::{
    Notice,
    adopted::Adoption,
    convert::{self, LdkChannelId},
    losses::{KeysId, is_in_step},
    recovery::{IfBehind, LOST},
};

/// The peer's messages wait meanwhile.
const PATIENCE: Duration = Duration::from_secs(2);

/// LDK tells a closed channel's commitment number only by asking for its signature, before or after the peer's greeting.
#[derive(Default)]
pub(crate) struct Numbers {
    /// Of the commitment that LDK wants signed.
    asked: Option<u64>,
    /// Of the commitment that the store had at the start, if that was looked up.
    at_start: Option<u64>,
    /// Of the newest secret of ours that any greeting has shown, also to an earlier run.
    revoked: Option<u64>,
    /// How many of ours the channel's own peer has said to be revoked, in this run.
    greeted: Option<u64>,
    /// Whether that greeting was compared with the peer's own commitment too, which takes an open channel.
    knows_theirs: bool,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Finding {
    Revoked,
    Current,
    Unknown,
}

impl Numbers {
    pub fn of_kept_proof(revoked: u64) -> Self {
        Self { revoked: Some(revoked), ..Self::default() }
    }

    fn judge(&self, ours: Option<u64>) -> Finding {
        match ours {
            Some(_) if ours <= self.revoked => Finding::Revoked,
            Some(ours) if self.greeted.is_some_and(|count| is_in_step(count, ours)) => Finding::Current,
            _ => Finding::Unknown,
        }
    }
}

impl Adoption {
    /// Whether a proof is kept that no recovery has acted on. It may be of another store than this one.
    pub fn has_open_proof(&self, keys_id: KeysId) -> bool {
        self.numbers.lock().get(&keys_id).is_some_and(|numbers| numbers.revoked.is_some())
            && !self.store.desk.losses.lock().is_proven(keys_id)
    }

    /// Once a copy of the monitor has asked for its signature. An open channel moves on from that number.
    pub fn note_start(&self, keys_id: KeysId, is_closed: bool) {
        if let Some(numbers) = self.numbers.lock().get_mut(&keys_id) {
            numbers.at_start = numbers.asked;
            numbers.asked.take_if(|_| !is_closed);
        }
    }

    /// Acts on the kept proofs, as if their peers had greeted the node again.
    pub fn resume(&self, open: &[ChannelDetails]) {
        let desk = &self.store.desk;
        let all = desk.adopted.lock().all();
        for (channel, keys_id) in all.into_iter().filter(|(_, keys_id)| self.has_open_proof(*keys_id)) {
            let found = self.numbers.lock().get(&keys_id).and_then(|it| Some(it.judge(Some(it.at_start?))));
            match found {
                Some(Finding::Revoked) => self.act_on_loss(channel, keys_id),
                Some(_) => {}
                // LDK asks for nothing in the first blocks after a close.
                None => desk.doubt_adopted_channels(),
            }
        }
        for ldk in open {
            let keys_id = desk.adopted.lock().keys_of(ldk.channel_id);
            if keys_id.is_some_and(|keys_id| desk.losses.lock().is_proven(keys_id)) {
                convert::name_of(ldk).into_iter().for_each(|name| desk.news.close_quietly(name));
            }
        }
    }

    /// Whether the greeting, or an earlier one, proves that the commitment is revoked. `ours` is the number of that, if
    /// LDK has the channel open. `is_ahead` if the peer may have a commitment that LDK lacks, which may hold a forward.
    pub fn hear(
        &self,
        peer: PublicKey,
        greeting: &ChannelReestablish,
        ours: Option<u64>,
        is_ahead: bool,
    ) -> bool {
        let (desk, count) = (&self.store.desk, greeting.next_remote_commitment_number);
        let Some(keys_id) = desk.adopted.lock().keys_of(greeting.channel_id) else { return false };
        let is_ours = |number: u64| {
            let signer = self.provider.derive_channel_signer(keys_id);
            number == convert::number(!number)
                && signer.release_commitment_secret(convert::number(number))
                    == Ok(greeting.your_last_per_commitment_secret)
        };
        let shown = count.checked_sub(1);
        let is_genuine = shown.is_none_or(is_ours);
        // With a zero a peer that has closed asks us to close too.
        let may_vouch = greeting.next_local_commitment_number > 0
            && !is_ahead
            && desk.adopted.lock().is_with(keys_id, peer);
        let finding = self.weigh(keys_id, |numbers| {
            if is_genuine {
                numbers.revoked = numbers.revoked.max(shown);
                if may_vouch {
                    (numbers.greeted, numbers.knows_theirs) = (Some(count), ours.is_some());
                }
            }
            ours.or(numbers.asked)
        });
        finding == Finding::Revoked
    }

    /// For the commitment that LDK wants signed.
    pub fn judge(&self, keys_id: KeysId, number: u64) -> Finding {
        self.weigh(keys_id, |numbers| Some(*numbers.asked.insert(number)))
    }

    /// `learn` returns the number of our commitment.
    fn weigh(&self, keys_id: KeysId, learn: impl FnOnce(&mut Numbers) -> Option<u64>) -> Finding {
        let (finding, knows_theirs) = {
            let mut all = self.numbers.lock();
            let numbers = all.entry(keys_id).or_default();
            let ours = learn(numbers);
            (numbers.judge(ours), numbers.knows_theirs)
        };
        let desk = &self.store.desk;
        // Which incoming HTLCs a doubt holds back is known only once the start is over.
        let holds_back_nothing = || {
            let has_started = *desk.may_sign.borrow();
            let is_in_doubt = has_started && desk.losses.lock().contains(keys_id);
            is_in_doubt && !desk.contested.lock().lost.contains_key(&keys_id)
        };
        if finding == Finding::Current && (knows_theirs || holds_back_nothing()) {
            desk.vouch_for(keys_id);
        }
        finding
    }

    /// No node signs that channel's commitment again. Returns whether this one may go on with the others.
    pub fn give_up(&self, channel: LdkChannelId, keys_id: KeysId) -> bool {
        let desk = &self.store.desk;
        if desk.losses.lock().is_proven(keys_id) {
            return true;
        }
        if desk.if_behind == IfBehind::Recover {
            self.act_on_loss(channel, keys_id);
            self.keep_proof(channel, keys_id);
            return true;
        }
        desk.stop_signing();
        // The node may exit as soon as it is told.
        if self.keep_proof(channel, keys_id) {
            desk.stop_as_behind(channel);
        } else {
            let (desk, saved) = (desk.clone(), self.store.commits.proofs.saved());
            self.store.desk.cluster.runtime.spawn(async move {
                // Replicas that are behind save nothing, and the proof that they have puts every channel in doubt.
                tokio::select! {
                    () = saved => {}
                    () = desk.until_cluster_is_behind() => {}
                }
                desk.stop_as_behind(channel);
            });
        }
        false
    }

    fn act_on_loss(&self, channel: LdkChannelId, keys_id: KeysId) {
        let desk = &self.store.desk;
        if desk.if_behind == IfBehind::Stop {
            desk.stop_as_behind(channel);
        } else if desk.record_loss(keys_id) {
            desk.news.tell(Notice::Refused { channel, cause: LOST.to_owned() });
        }
    }

    /// A peer that has closed, or stays away, shows it to no later start. Returns whether it is saved.
    fn keep_proof(&self, channel: LdkChannelId, keys_id: KeysId) -> bool {
        let Some(revoked) = self.numbers.lock().get(&keys_id).and_then(|numbers| numbers.revoked) else {
            return true;
        };
        let (desk, proofs) = (&self.store.desk, &self.store.commits.proofs);
        proofs.keep(&desk.cluster, keys_id, revoked);
        let saved = proofs.saved();
        let is_saved = desk.cluster.block_on_within(PATIENCE, saved.map(Ok)).is_ok();
        if !is_saved {
            let text = format!(
                "the proof that our commitment of channel {channel} is revoked is not saved yet: if the node ends \
                 now, start it again only to recover"
            );
            desk.news.tell(Notice::Alarm { text });
        }
        is_saved
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_peer_that_is_in_step_vouches_and_never_against_a_proof() {
        let greeted =
            |count: u64| Numbers { revoked: Some(count - 1), greeted: Some(count), ..<_>::default() };
        assert_eq!(greeted(6).judge(Some(5)), Finding::Revoked);
        assert_eq!(greeted(5).judge(Some(5)), Finding::Current);
        assert_eq!(greeted(4).judge(Some(5)), Finding::Current);
        assert_eq!(greeted(3).judge(Some(5)), Finding::Unknown);
        assert_eq!(greeted(5).judge(None), Finding::Unknown);
        assert_eq!(Numbers { revoked: Some(5), ..greeted(5) }.judge(Some(5)), Finding::Revoked);
        assert_eq!(Numbers::of_kept_proof(4).judge(Some(5)), Finding::Unknown);
    }
}
