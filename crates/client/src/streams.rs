//! A replica's connections: one carries the requests, and the others stand by.
//!
//! When TCP loses a packet twice it waits 200 ms, and with two replicas away every update waits with it. So a
//! silence is probed on all streams, and one that answers takes over from one that does not.

use std::time::Duration;

use quorum::Time;

pub(crate) const STREAMS: usize = 3;
/// Longer than TCP takes to mend a single loss between zones.
const PROBE_AFTER: Duration = Duration::from_millis(3);
/// A takeover sends everything in flight again, which a replica that is only busy cannot afford often.
const TAKEOVERS_APART: Duration = Duration::from_millis(100);
/// A longer silence is the replica's own.
const QUICK_PROBES: u32 = 8;
/// Keeps the spare streams from being closed as silent.
const KEEP_ALIVE: Duration = Duration::from_millis(250);

/// What has become of the connection that carries the requests.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Carrier {
    Same,
    New,
    /// It has closed, and one that stood by takes its place.
    Spare,
    None,
}

pub(crate) struct Streams<L> {
    links: [Option<L>; STREAMS],
    active: usize,
    /// By the active stream.
    heard_at: Time,
    probed_at: Time,
    settled_at: Time,
    /// The number of the last probe, and of the last before the active stream was heard.
    probes: u64,
    probes_when_heard: u64,
}

impl<L> Default for Streams<L> {
    fn default() -> Self {
        let (links, heard_at, probed_at, settled_at) = Default::default();
        Self { links, active: 0, heard_at, probed_at, settled_at, probes: 0, probes_when_heard: 0 }
    }
}

impl<L> Streams<L> {
    pub fn active(&self) -> Option<&L> {
        self.links[self.active].as_ref()
    }

    pub fn set(&mut self, stream: usize, link: Option<L>, now: Time) -> Carrier {
        let (is_undisturbed, is_new) = (stream != self.active && self.active().is_some(), link.is_some());
        self.links[stream] = link;
        if is_undisturbed {
            return Carrier::Same;
        }
        let Some(next) = self.links.iter().position(Option::is_some) else { return Carrier::None };
        self.activate(next, now);
        if is_new { Carrier::New } else { Carrier::Spare }
    }

    /// `probe` is the newest that these answers include. Returns whether the stream has taken over.
    pub fn heard(&mut self, stream: usize, probe: Option<u64>, now: Time) -> bool {
        // The active stream has had a whole gap longer to answer the probe before.
        let takes_over = stream != self.active
            && now >= self.settled_at
            && probe.is_some_and(|probe| probe > self.probes_when_heard + 1);
        if takes_over {
            self.settled_at = now + TAKEOVERS_APART;
        }
        if takes_over || stream == self.active {
            self.activate(stream, now);
        }
        takes_over
    }

    /// Requests have been waiting without a break `busy_since` then. A busy replica gets its `usual_wait`.
    pub fn next_probe(&self, busy_since: Option<Time>, usual_wait: Duration) -> Time {
        match busy_since {
            _ if self.links.iter().flatten().count() < 2 => Time::MAX,
            Some(since) if self.probes - self.probes_when_heard < QUICK_PROBES.into() => {
                (since.max(self.heard_at).max(self.probed_at) + PROBE_AFTER.max(usual_wait))
                    .min(self.probed_at + KEEP_ALIVE)
            }
            _ => self.probed_at + KEEP_ALIVE,
        }
    }

    /// The probe's number, and where to send it.
    pub fn probe(&mut self, now: Time) -> (u64, impl Iterator<Item = &L>) {
        (self.probed_at, self.probes) = (now, self.probes + 1);
        (self.probes, self.links.iter().flatten())
    }

    fn activate(&mut self, stream: usize, now: Time) {
        (self.active, self.heard_at, self.probes_when_heard) = (stream, now, self.probes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn connected() -> Streams<usize> {
        let mut streams = Streams::default();
        let took_over = [0, 1, 2].map(|stream| streams.set(stream, Some(stream), Time::ZERO));
        assert_eq!(took_over, [Carrier::New, Carrier::Same, Carrier::Same]);
        streams
    }

    /// Sends the next probe, which these streams answer in this order.
    fn probe(streams: &mut Streams<usize>, answering: &[usize]) -> Time {
        let now = streams.next_probe(Some(Time::ZERO), Duration::ZERO);
        let (number, _) = streams.probe(now);
        answering.iter().for_each(|stream| _ = streams.heard(*stream, Some(number), now));
        now
    }

    #[test]
    fn a_stalled_stream_is_left_within_milliseconds_and_a_slower_one_is_not() {
        let mut streams = connected();
        (0..100).for_each(|_| _ = probe(&mut streams, &[2, 1, 0]));
        assert_eq!(streams.active(), Some(&0));
        let before = probe(&mut streams, &[0]);
        probe(&mut streams, &[2, 1]);
        assert_eq!(probe(&mut streams, &[2, 1]) - before, 2 * PROBE_AFTER);
        assert_eq!(streams.active(), Some(&2));
    }

    #[test]
    fn a_silent_replica_is_soon_left_in_peace() {
        let mut streams = connected();
        assert!((0..20).map(|_| probe(&mut streams, &[])).last().unwrap() > Duration::from_secs(3));
    }

    #[test]
    fn a_spare_takes_over_from_a_stream_that_closes() {
        let mut streams = connected();
        assert_eq!(
            [1, 0, 2].map(|stream| streams.set(stream, None, Time::ZERO)),
            [Carrier::Same, Carrier::Spare, Carrier::None]
        );
        assert_eq!(streams.set(1, Some(1), Time::ZERO), Carrier::New);
    }
}
