//! Keeps LDK's channels within the cluster's limits, where a refused step would close one by force.

use std::{
    collections::{HashMap, HashSet},
    time::{Duration, Instant},
};

use lightning::{
    ln::{
        channel_state::{ChannelDetails, ChannelShutdownState},
        channelmanager::AChannelManager,
    },
    util::config::ChannelConfigUpdate,
};
use parking_lot::Mutex;

use crate::{
    Notice,
    desk::Desk,
    payments::{
        bursts::Link,
        expiry_delta::LeastDelta,
        fees::{self, Terms},
    },
};

/// For limits and the node's own settings, of which nothing tells the guard.
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// Even a close that LDK refuses wakes the node's loop, and has the manager saved.
const TRY_CLOSES_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Limiting {
    pub terms: Terms,
    /// Held across calls to LDK, so the guard's own thread must not take it.
    pub state: Mutex<State>,
}

#[derive(Default)]
pub(crate) struct State {
    /// The one that stands, about channels that give others the wrong fee rate.
    rate_alarm: Option<String>,
    /// Those that have had all the HTLCs that they may, and have yet to shut down.
    full: HashSet<Link>,
    /// The cap on the dust of each channel that has no limits of its own.
    dust_caps_sat: HashMap<Link, u64>,
    /// Those of them whose peers have yet to sign for an `update_fee`.
    new_fees: HashSet<Link>,
    least_delta: LeastDelta,
    tried_closes_at: Option<Instant>,
    looked_at: Option<Instant>,
}

impl State {
    pub fn note_new_channels(&mut self) {
        self.looked_at = None;
    }

    pub fn note_new_fee(&mut self, link: Link) {
        if self.dust_caps_sat.contains_key(&link) {
            self.new_fees.insert(link);
        }
    }
}

impl Desk {
    pub fn keep_within_limits(&self, manager: &impl AChannelManager) {
        let mut state = self.limiting.state.lock();
        if state.looked_at.is_none_or(|then| then.elapsed() >= LOOK_EVERY) {
            self.look_at_limits(&mut state, manager);
        }
        // LDK refuses while the peer is away, or a monitor update or a new HTLC is under way.
        if state.tried_closes_at.is_none_or(|then| then.elapsed() >= TRY_CLOSES_EVERY) {
            state.tried_closes_at = Some(Instant::now());
            state.full.retain(|(peer, id)| {
                !self.connections.has(*peer) || manager.get_cm().close_channel(id, peer).is_err()
            });
        }
    }

    /// LDK closes a channel whose peer's new fee passes the cap on dust, so that is judged by the node's own setting.
    pub fn take_commitment(&self, link: Link, manager: &impl AChannelManager, take: impl FnOnce()) {
        let mut state = self.limiting.state.lock();
        let has_new_fee = state.new_fees.remove(&link);
        let Some(cap_sat) = state.dust_caps_sat.get(&link).copied().filter(|_| has_new_fee) else {
            drop(state);
            return take();
        };
        let own = manager.get_cm().get_current_config().channel_config.max_dust_htlc_exposure;
        fees::limit_dust(link, own, manager);
        take();
        fees::cap_dust(link, Some(own), cap_sat, manager);
    }

    fn look_at_limits(&self, state: &mut State, manager: &impl AChannelManager) {
        // The guard's own thread takes this lock, and LDK may be waiting for that thread.
        let limits = *self.limiting.terms.limits.lock();
        let channels = manager.get_cm().list_channels();
        self.state_expiry_delta(&mut state.least_delta, &channels, manager);
        let (mut full, mut funded) = (HashSet::new(), Vec::new());
        let adopted =
            channels.iter().filter(|ldk| ldk.is_outbound && self.adopted.lock().contains(ldk.channel_id));
        let adopted = Vec::from_iter(adopted.map(|ldk| ldk.channel_id));
        state.dust_caps_sat.clear();
        for ldk in &channels {
            let script = ldk.funding_redeem_script.as_ref();
            let Some(channel) = script.and_then(|script| self.funded_by(&script.to_p2wsh())) else {
                continue;
            };
            let link = (ldk.counterparty.node_id, ldk.channel_id);
            let is_open = ldk.channel_shutdown_state == Some(ChannelShutdownState::NotShuttingDown);
            if is_open && channel.ledger.lock().past_htlcs >= limits.max_past_htlcs {
                if !state.full.contains(&link) {
                    self.stop_forwards_over(ldk, manager);
                }
                full.insert(link);
            }
            let params = channel.ledger.lock().params.clone();
            funded.extend(
                params.clone().filter(|params| params.holder_is_funder).map(|it| (ldk.channel_id, it)),
            );
            if let Some(cap_sat) = params.and_then(|params| fees::dust_cap_sat(&params, &limits)) {
                fees::cap_dust(
                    link,
                    ldk.config.map(|config| config.max_dust_htlc_exposure),
                    cap_sat,
                    manager,
                );
                state.dust_caps_sat.insert(link, cap_sat);
            }
        }
        let misfit = self.limiting.terms.cap_for(&funded, &adopted);
        if std::mem::replace(&mut state.rate_alarm, misfit.clone()) != misfit {
            misfit.into_iter().for_each(|text| self.news.tell(Notice::Alarm { text }));
        }
        state.new_fees.retain(|link| state.dust_caps_sat.contains_key(link));
        (state.full, state.looked_at) = (full, Some(Instant::now()));
    }

    /// Or there may never be a moment with no new HTLC. LDK also honours the delta before the last.
    fn stop_forwards_over(&self, channel: &ChannelDetails, manager: &impl AChannelManager) {
        let id = channel.channel_id;
        for delta in [u16::MAX - 1, u16::MAX] {
            let update =
                ChannelConfigUpdate { cltv_expiry_delta: Some(delta), ..ChannelConfigUpdate::default() };
            drop(manager.get_cm().update_partial_channel_config(
                &channel.counterparty.node_id,
                &[id],
                &update,
            ));
        }
        let text =
            format!("channel {id} has reached limits.max_past_htlcs, and is being closed cooperatively");
        self.news.tell(Notice::Alarm { text });
    }
}
