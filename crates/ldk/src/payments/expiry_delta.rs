//! Tells the cluster the node's `cltv_expiry_delta`, which sets how long a claim on an offered HTLC may take.

use std::time::{Duration, Instant};

use lightning::ln::{
    channel_state::ChannelDetails,
    channelmanager::{AChannelManager, MIN_CLTV_EXPIRY_DELTA},
};

use crate::desk::Desk;

/// LDK honours a channel's last delta for five minutes, and a forward that it has accepted may wait some more.
const HONOURED_FOR: Duration = Duration::from_secs(600);

/// The least delta that the node may still forward with, and when it last had it.
#[derive(Default)]
pub(crate) struct LeastDelta(Option<(u16, Instant)>);

impl LeastDelta {
    fn note(&mut self, delta: u16, now: Instant) -> u16 {
        let lower = self.0.filter(|(least, at)| *least < delta && now < *at + HONOURED_FOR);
        self.0.insert(lower.unwrap_or((delta, now))).0
    }
}

impl Desk {
    pub fn state_expiry_delta(
        &self,
        least: &mut LeastDelta,
        channels: &[ChannelDetails],
        manager: &impl AChannelManager,
    ) {
        let config = manager.get_cm().get_current_config();
        let deltas = channels.iter().filter_map(|channel| Some(channel.config?.cltv_expiry_delta));
        // Of an HTLC that the node forwards by hand, LDK asks only its own minimum.
        let deltas = deltas.chain(config.accept_intercept_htlcs.then_some(MIN_CLTV_EXPIRY_DELTA));
        let delta = deltas.fold(config.channel_config.cltv_expiry_delta, u16::min);
        self.cluster
            .writer
            .set_cltv_expiry_delta(least.note(delta.max(MIN_CLTV_EXPIRY_DELTA), Instant::now()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lower_delta_counts_at_once_and_a_higher_one_when_ldk_has_dropped_the_old() {
        let (mut least, start) = (LeastDelta::default(), Instant::now());
        let stated = [(72, 0), (48, 2), (144, 4), (144, 601), (144, 603)]
            .map(|(delta, seconds)| least.note(delta, start + Duration::from_secs(seconds)));
        assert_eq!(stated, [72, 48, 48, 48, 144]);
    }
}
