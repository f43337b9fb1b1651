//! The point of the holder's next commitment, which one update's answer works out and the next one's check needs.
//!
//! It follows from the seed, the channel and the number. Forgetting it costs only time.

use channel::{ChannelName, ChannelParams, ChannelState, Point, SecretRun, SideSecrets, tx::Derivation};
use parking_lot::Mutex;
use quick_cache::unsync::Cache;

/// About 5 MiB. A replica checks all of the channels at a light load, and a fifth at a heavy one.
const MAX_CHANNELS: usize = 50_000;

#[derive(Clone)]
pub(crate) struct Upcoming {
    number: u64,
    pub point: Point,
    pub run: SecretRun,
}

impl Upcoming {
    fn new(secrets: &SideSecrets, number: u64, earlier: Option<Self>) -> Self {
        let run = earlier.map(|earlier| earlier.run).filter(|run| run.holds(number));
        let run = run.unwrap_or_else(|| SecretRun::around(secrets, number));
        Self { number, point: run.point(secrets, number), run }
    }

    pub fn keys<'a>(&self, secrets: &'a SideSecrets, params: &'a ChannelParams) -> Derivation<'a> {
        secrets.own_keys(params, self.run.secret(secrets, self.number), self.point)
    }
}

pub(crate) struct UpcomingByChannel(Mutex<Cache<ChannelName, Upcoming>>);

impl Default for UpcomingByChannel {
    fn default() -> Self {
        Self(Mutex::new(Cache::new(MAX_CHANNELS)))
    }
}

impl UpcomingByChannel {
    /// The holder's commitment `number`, for a `state` that may be unchecked and so leaves nothing behind.
    pub fn get(&self, secrets: &SideSecrets, state: &ChannelState, number: u64) -> Upcoming {
        let known = self.0.lock().get(&state.id).cloned();
        match known {
            Some(known) if known.number == number => known,
            earlier => Upcoming::new(secrets, number, earlier),
        }
    }

    /// The commitment after the newest in `state`, which must be checked.
    pub fn move_on(&self, secrets: &SideSecrets, state: &ChannelState) -> Upcoming {
        let next =
            self.get(secrets, state, state.holder_number().map_or(0, |newest| newest.saturating_add(1)));
        self.0.lock().insert(state.id, next.clone());
        next
    }
}
