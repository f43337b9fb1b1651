//! Declines the forwards of one incoming channel, so that its payer leaves room in the fee wallet for the others.
//!
//! Only LDK can tell a forward from a payment to the node. It parks a forward whose sender asks it to *hold* that, and
//! ignores the wish for a payment. So the handler sets that flag, and the guard fails what LDK has parked.

use std::{
    borrow::Cow,
    collections::HashMap,
    time::{Duration, Instant},
};

use bitcoin::{
    hashes::{Hash, sha256},
    secp256k1::PublicKey,
};
use lightning::{
    ln::{
        channel_state::ChannelDetails,
        channelmanager::{AChannelManager, InterceptId},
        msgs::UpdateAddHTLC,
    },
    util::config::UserConfig,
};

use crate::{
    bursts::{Link, link_of},
    desk::Desk,
};

/// Each adds a blinded path to one `revoke_and_ack`, which must fit a message. Any more are declined with all forwards.
const MOST_ON_ONE_CHANNEL: usize = 100;
/// A try that finds nothing has the manager saved, so the pause doubles.
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Declined {
    /// By the HTLC's id: when it was last tried, and the pause until the next try.
    htlcs: HashMap<Link, HashMap<u64, (Instant, Duration)>>,
    has_enabled_holds: bool,
}

impl Declined {
    /// If so, no peer must be told that the node holds HTLCs.
    pub fn has_enabled_holds(&self) -> bool {
        self.has_enabled_holds
    }

    /// An earlier run may have parked any of them.
    pub fn take_up(&mut self, channels: &[ChannelDetails], manager: &impl AChannelManager) {
        if !manager.get_cm().get_current_config().enable_htlc_hold {
            for ldk in channels {
                let link = link_of(ldk);
                ldk.pending_inbound_htlcs.iter().for_each(|htlc| self.insert(link, htlc.htlc_id));
            }
        }
    }

    fn insert(&mut self, link: Link, id: u64) {
        self.htlcs.entry(link).or_default().insert(id, (Instant::now(), FIRST_PAUSE));
    }

    fn enable_holds(&mut self, is_on: bool, manager: &impl AChannelManager) {
        let config = manager.get_cm().get_current_config();
        if if is_on { !config.enable_htlc_hold } else { self.has_enabled_holds } {
            self.has_enabled_holds = is_on;
            manager.get_cm().set_current_config(UserConfig { enable_htlc_hold: is_on, ..config });
        }
    }
}

/// As LDK names a held HTLC.
fn intercept_id((peer, channel): Link, id: u64) -> InterceptId {
    InterceptId(
        sha256::Hash::hash(&[&id.to_be_bytes()[..], &channel.0, &peer.serialize()].concat()).to_byte_array(),
    )
}

impl Desk {
    /// Counts the HTLC or declines it, and returns it as LDK is to see it.
    pub fn screen_htlc<'a>(
        &self,
        peer: PublicKey,
        htlc: &'a UpdateAddHTLC,
        manager: &impl AChannelManager,
    ) -> Cow<'a, UpdateAddHTLC> {
        let (link, mut bursts) = ((peer, htlc.channel_id), self.bursts.lock());
        let is_declined = bursts.declined_on(link) < MOST_ON_ONE_CHANNEL
            && self.takes_others_room(&mut bursts, link, htlc, manager);
        bursts.added(link, htlc.htlc_id, Some(htlc.amount_msat).filter(|_| !is_declined));
        let mut declined = self.declined.lock();
        // But for our setting, LDK would have failed one that the peer wants held.
        if !is_declined && (htlc.hold_htlc.is_none() || !declined.has_enabled_holds) {
            return Cow::Borrowed(htlc);
        }
        declined.insert(link, htlc.htlc_id);
        declined.enable_holds(true, manager);
        Cow::Owned(UpdateAddHTLC { hold_htlc: Some(()), ..htlc.clone() })
    }

    pub fn fail_declined_forwards(&self, manager: &impl AChannelManager) {
        let mut declined = self.declined.lock();
        if declined.htlcs.values().flat_map(HashMap::values).all(|(tried, pause)| tried.elapsed() < *pause) {
            return;
        }
        let channels = manager.get_cm().list_channels();
        let channels: HashMap<_, _> = channels.iter().map(|ldk| (link_of(ldk), ldk)).collect();
        declined.htlcs.retain(|&link, htlcs| {
            let Some(ldk) = channels.get(&link) else { return false };
            htlcs.retain(|&id, (tried, pause)| {
                if tried.elapsed() < *pause {
                    return true;
                }
                (*tried, *pause) = (Instant::now(), LONGEST_PAUSE.min(*pause * 2));
                match ldk.pending_inbound_htlcs.iter().any(|htlc| htlc.htlc_id == id) {
                    true => manager.get_cm().fail_intercepted_htlc(intercept_id(link, id)).is_err(),
                    // LDK lists it only once it is signed for. It fails one that is left parked before that expires.
                    false => *pause < LONGEST_PAUSE,
                }
            });
            !htlcs.is_empty()
        });
        if declined.htlcs.is_empty() {
            declined.enable_holds(false, manager);
        }
    }
}
