//! What is known ahead of the holder's next commitment, so that its check starts at the signatures.
//!
//! All of it follows from the seed, the channel's parameters and the number. Forgetting it costs only time.

use std::sync::Arc;

use channel::{
    ChannelId, ChannelParams, ChannelState, Point, SecretRun, SideSecrets,
    tx::{Derivation, Scripts},
};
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
    pub run: SecretRun,
    pub scripts: Option<Arc<Scripts>>,
    /// The channel is new, or its last commitment was checked here too. Otherwise the next may well go to
    /// another replica, and keys derived for it would be wasted.
    is_expected_here: bool,
}

impl Upcoming {
    fn new(secrets: &SideSecrets, state: &ChannelState, number: u64, earlier: Option<Self>) -> Self {
        let is_expected_here =
            earlier.as_ref().map_or(state.seq == 0, |earlier| Some(earlier.number) == state.holder_number());
        let run = earlier.map(|earlier| earlier.run).filter(|run| run.holds(number));
        let run = run.unwrap_or_else(|| SecretRun::around(secrets, number));
        let (params, point) = (state.params.clone(), run.point(secrets, number));
        Self { params, number, point, run, scripts: None, is_expected_here }
    }

    pub fn keys<'a>(&'a self, secrets: &'a SideSecrets) -> Derivation<'a> {
        secrets.own_keys(&self.params, self.run.secret(secrets, self.number), self.point)
    }
}

pub(crate) struct UpcomingByChannel(Mutex<Cache<ChannelId, Upcoming>>);

impl Default for UpcomingByChannel {
    fn default() -> Self {
        Self(Mutex::new(Cache::new(MAX_CHANNELS)))
    }
}

impl UpcomingByChannel {
    /// The holder's commitment `number`, for a `state` that may be unchecked and so leaves nothing behind.
    pub fn get(&self, secrets: &SideSecrets, state: &ChannelState, number: u64) -> Upcoming {
        match self.of_channel(state) {
            Some(known) if known.number == number => known,
            earlier => Upcoming::new(secrets, state, number, earlier),
        }
    }

    /// The commitment after the newest in `state`, which must be checked.
    pub fn move_on(&self, secrets: &SideSecrets, state: &ChannelState) -> Upcoming {
        let next =
            self.get(secrets, state, state.holder_number().map_or(0, |newest| newest.saturating_add(1)));
        self.0.lock().insert(state.id, next.clone());
        next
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
        let scripts = Scripts::with_keys(&upcoming.keys(&secrets));
        if let Some(mut current) = self.upcoming.0.lock().peek_mut(&channel)
            && (current.number, &current.params) == (upcoming.number, &upcoming.params)
        {
            current.scripts = scripts.ok().map(Arc::new);
        }
        true
    }
}
