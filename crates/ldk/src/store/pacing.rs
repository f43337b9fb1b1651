//! When a commit that is due begins. It does no I/O.
//!
//! No channel moves while LDK encodes its manager. What just misses an encoding waits for all of it, and then for a
//! commit of its own. So a commit first lets through whatever is nearly there.

use std::{
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

/// An encoding this quick holds nothing up for longer than a turn of the node's loop would.
const QUICK_ENCODING: Duration = Duration::from_millis(1);
/// A commit gives way for as long as this many encodings take.
const ENCODINGS_TO_GIVE_WAY: u32 = 2;

/// The messages that are passing between LDK and its peers, on any thread.
#[derive(Default)]
pub(crate) struct Traffic {
    arriving: AtomicUsize,
    leaving: AtomicUsize,
    has_unsent: AtomicBool,
}

impl Traffic {
    /// LDK has been given the cluster's answers, and so has messages for its peers.
    pub fn note_unsent(&self) {
        self.has_unsent.store(true, Relaxed);
    }

    pub fn leave<T>(&self, take_from_ldk: impl FnOnce() -> T) -> T {
        counted(&self.leaving, || {
            self.has_unsent.store(false, Relaxed);
            take_from_ldk()
        })
    }

    pub fn arrive(&self, give_to_ldk: impl FnOnce()) {
        counted(&self.arriving, give_to_ldk);
    }

    pub fn is_leaving(&self) -> bool {
        self.has_unsent.load(Relaxed) || self.leaving.load(Relaxed) > 0
    }

    pub fn is_arriving(&self) -> bool {
        self.arriving.load(Relaxed) > 0
    }
}

fn counted<T>(calls: &AtomicUsize, call: impl FnOnce() -> T) -> T {
    calls.fetch_add(1, Relaxed);
    let outcome = call();
    calls.fetch_sub(1, Relaxed);
    outcome
}

/// What an encoding would hold up.
#[derive(Clone, Copy, Default)]
pub(super) struct Imminent {
    pub departures: bool,
    pub arrivals: bool,
    pub forwards: bool,
    /// The cluster's, to steps and revocations.
    pub answers: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Begin {
    Now,
    /// Now, but a peer's message may end the encoding.
    Tentatively,
    /// At the node's next turn, which is to come by then.
    Later(Instant),
}

#[derive(Default)]
pub(super) struct Pacing {
    encoding: Duration,
    /// How long the cluster took to save the last commit.
    pub saving: Duration,
    held_since: Option<Instant>,
    has_let_forward: bool,
}

impl Pacing {
    pub fn encoding(&self) -> Duration {
        self.encoding
    }

    pub fn encoded(&mut self, encoding: Duration) {
        *self = Self { encoding, saving: self.saving, ..Self::default() };
    }

    pub fn begin(&mut self, imminent: Imminent, now: Instant) -> Begin {
        let latest = *self.held_since.get_or_insert(now) + self.encoding * ENCODINGS_TO_GIVE_WAY;
        if now >= latest || self.encoding < QUICK_ENCODING {
            return Begin::Now;
        }
        // Forwards get one turn. LDK's background processor pauses before them, which is not worth waiting for.
        let lets_forward = imminent.forwards && !self.has_let_forward;
        self.has_let_forward = imminent.forwards;
        // Answers that take longer are better awaited during the encoding.
        let is_cluster_near = self.saving < self.encoding * 2 / 3;
        if imminent.departures || lets_forward {
            Begin::Later(now)
        } else if imminent.arrivals || imminent.answers && is_cluster_near {
            Begin::Later(latest)
        } else {
            Begin::Tentatively
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ENCODING: Duration = Duration::from_millis(6);

    #[test]
    fn no_flood_of_messages_holds_a_commit_for_longer_than_two_encodings() {
        let (mut pacing, now) = (Pacing { encoding: ENCODING, ..Pacing::default() }, Instant::now());
        let everything = Imminent { departures: true, arrivals: true, forwards: true, answers: true };
        let latest = now + 2 * ENCODING;
        assert_eq!(pacing.begin(everything, now), Begin::Later(now));
        assert_eq!(pacing.begin(Imminent { departures: false, ..everything }, now), Begin::Later(latest));
        assert_eq!(pacing.begin(Imminent::default(), now + ENCODING), Begin::Tentatively);
        assert_eq!(pacing.begin(everything, latest), Begin::Now);
    }

    #[test]
    fn a_distant_clusters_answers_are_not_awaited() {
        let mut pacing = Pacing { encoding: ENCODING, saving: ENCODING, ..Pacing::default() };
        let answers = Imminent { answers: true, ..Imminent::default() };
        assert_eq!(pacing.begin(answers, Instant::now()), Begin::Tentatively);
    }
}
