//! What is known ahead of the holder's next commitment, so that its check starts at the signatures.
//!
//! All of it is public, and follows from the seed, the channel's parameters and the number. Forgetting it costs only time.

use std::sync::Arc;

use channel::{ChannelId, ChannelParams, ChannelState, Point, SideSecrets, tx::Scripts};
use parking_lot::Mutex;
use quick_cache::unsync::Cache;

use crate::Signer;

/// About 20 MiB. A replica checks a half to a fifth of the channels.
const MAX_CHANNELS: usize = 32_768;

#[derive(Clone)]
pub(crate) struct Upcoming {
    params: Arc<ChannelParams>,
    number: u64,
    pub point: Point,
    pub scripts: Option<Arc<Scripts>>,
    /// The channel is new, or its last commitment was checked here too. Otherwise the next may well go to
    /// another replica, and keys derived for it would be wasted.
    is_expected_here: bool,
}

pub(crate) struct UpcomingByChannel(Mutex<Cache<ChannelId, Upcoming>>);

impl Default for UpcomingByChannel {
    fn default() -> Self {
        Self(Mutex::new(Cache::new(MAX_CHANNELS)))
    }
}

impl UpcomingByChannel {
    pub fn get(&self, state: &ChannelState, number: u64) -> Option<Upcoming> {
        self.of_channel(state).filter(|upcoming| upcoming.number == number)
    }

    /// The point of the commitment after the newest in `state`, which must be checked.
    pub fn next_point(&self, secrets: &SideSecrets, state: &ChannelState) -> Point {
        let number = state.holder_number().map_or(0, |newest| newest.saturating_add(1));
        let is_expected_here = match self.of_channel(state) {
            Some(known) if known.number == number => return known.point,
            Some(known) => Some(known.number) == state.holder_number(),
            None => state.seq == 0,
        };
        let (params, point) = (state.params.clone(), secrets.commitment_point(number));
        self.0.lock().insert(state.id, Upcoming { params, number, point, scripts: None, is_expected_here });
        point
    }

    /// An opening that was never saved may have had other parameters under the same id.
    fn of_channel(&self, state: &ChannelState) -> Option<Upcoming> {
        self.0.lock().get(&state.id).filter(|upcoming| upcoming.params == state.params).cloned()
    }
}

impl Signer {
    /// Derives the keys of the holder's next commitment, for a caller with time to spare after
    /// [`Signer::lock_release`]. It changes no answer. Returns whether there was anything to do.
    pub fn derive_ahead(&self, channel: ChannelId) -> bool {
        let is_wanted = |upcoming: &&Upcoming| upcoming.is_expected_here && upcoming.scripts.is_none();
        let Some(upcoming) = self.upcoming.0.lock().peek(&channel).filter(is_wanted).cloned() else {
            return false;
        };
        let secrets = self.secrets(channel);
        let scripts =
            Scripts::with_keys(&secrets.own_keys(&upcoming.params, upcoming.number, upcoming.point));
        if let Some(mut current) = self.upcoming.0.lock().peek_mut(&channel)
            && (current.number, &current.params) == (upcoming.number, &upcoming.params)
        {
            current.scripts = scripts.ok().map(Arc::new);
        }
        true
    }
}
