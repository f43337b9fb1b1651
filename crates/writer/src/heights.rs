//! The chain's height, as the replicas and the node have told it. A height grows old, and is never unknown again.

use std::{cmp::Reverse, time::Duration};

use quorum::{AgedHeight, REPLICAS, Time, replicas};

use super::peers::Peers;

/// A quiet writer hears each replica once a second.
const CURRENT_FOR: Duration = Duration::from_secs(3);
/// After a start or an outage, a replica that reaches its Bitcoin node has told its height by then. An old one
/// is only a bound, and this process's clock may have stood still.
const TIME_TO_HEAR: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
struct Told {
    tip: AgedHeight,
    /// From when this writer counts the rest of its age.
    at: Time,
    /// A live replica still believes it.
    is_current: bool,
}

pub(super) struct Heights {
    replicas: [Option<Told>; REPLICAS],
    node: Option<Told>,
    had_majority: bool,
    /// Until then only a current height counts.
    listens_until: Time,
}

impl Heights {
    pub fn new(now: Time) -> Self {
        Self {
            replicas: [None; REPLICAS],
            node: None,
            had_majority: false,
            listens_until: now + TIME_TO_HEAR,
        }
    }

    /// A pong may have waited in a socket, so it is dated by its ping. A replica that has restarted has no last height,
    /// and what it told before goes on ageing.
    pub fn hear(&mut self, from: u8, pinged_at: Time, height: u32, last: Option<AgedHeight>) {
        let told = &mut self.replicas[usize::from(from)];
        let is_current = height > 0;
        let tip = last.or(is_current.then(|| AgedHeight::new(height, Duration::ZERO)));
        let earlier = told.map(|earlier| Told { is_current, ..earlier });
        *told = tip.map(|tip| Told { tip, at: pinged_at, is_current }).or(earlier);
    }

    pub fn hear_node(&mut self, now: Time, tip: AgedHeight) {
        self.node = Some(Told { tip, at: now, is_current: false });
    }

    pub fn follow(&mut self, peers: &Peers, now: Time) {
        for gone in replicas().filter(|replica| !peers.is_live(*replica, now)) {
            self.replicas[usize::from(gone)].iter_mut().for_each(|told| told.is_current = false);
        }
        let has_majority = peers.majority_serving(now);
        if std::mem::replace(&mut self.had_majority, has_majority) != has_majority {
            self.listens_until = now + TIME_TO_HEAR;
        }
        if has_majority && self.current(now).is_some() {
            self.listens_until = now;
        }
    }

    /// The greatest that half of the live replicas with a fit Bitcoin node have reached. One is enough to admit
    /// forwards, so one is enough here.
    pub fn current(&self, now: Time) -> Option<u32> {
        let mut heights = self.replicas.map(|told| {
            told.filter(|told| told.is_current && now < told.at + CURRENT_FOR).map(|told| told.tip.height)
        });
        heights.sort_unstable();
        let known = &heights[heights.partition_point(Option::is_none)..];
        *known.get(known.len() / 2)?
    }

    /// Whether a current height may be about to come, and no old one counts yet.
    pub fn is_listening(&self, now: Time) -> bool {
        now < self.listens_until && self.current(now).is_none()
    }

    /// The height that the chain may have reached. With no tip at all, that is any.
    pub fn at_most(&self, now: Time) -> u32 {
        let by_age = || {
            let all = self.replicas.iter().chain([&self.node]).flatten();
            let tips = all.map(|told| told.tip.older_by(now.saturating_sub(told.at)));
            tips.max_by_key(|tip| (tip.height, Reverse(tip.age()))).filter(|_| now >= self.listens_until)
        };
        // Every replica's Bitcoin node may be stuck, and still pass for fit.
        let nodes = self.node.map_or(0, |told| told.tip.height);
        self.current(now)
            .map(|current| current.max(nodes))
            .or_else(|| by_age().map(AgedHeight::at_most))
            .unwrap_or(u32::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Time = Time::from_secs(60);
    const HOUR: Duration = Duration::from_secs(3600);

    fn peers_without(dead: u8, now: Time) -> Peers {
        let mut peers = Peers::new(Time::ZERO);
        for replica in dead..5 {
            peers.heard(replica, now);
            peers.set_serving(replica, true);
        }
        peers
    }

    #[test]
    fn dead_replicas_and_unfit_nodes_have_no_say_in_the_height() {
        let with = |dead: u8, told: [u32; 5]| {
            let mut heights = Heights::new(Time::ZERO);
            replicas().zip(told).for_each(|(replica, height)| heights.hear(replica, NOW, height, None));
            heights.follow(&peers_without(dead, NOW), NOW);
            heights.current(NOW)
        };
        assert_eq!(with(2, [100, 100, 300, 300, 0]), Some(300));
        assert_eq!(with(2, [100, 100, 300, 0, 0]), Some(300));
        assert_eq!(with(0, [0, 0, 0, 0, 300]), Some(300));
        assert_eq!(with(0, [320, 320, 300, 300, 300]), Some(300));
        assert_eq!(with(0, [0; 5]), None);
    }

    #[test]
    fn a_replica_that_returns_brings_no_height_from_before() {
        let mut heights = Heights::new(Time::ZERO);
        heights.hear(0, NOW, 100, None);
        heights.follow(&peers_without(5, NOW), NOW);
        heights.follow(&peers_without(0, NOW), NOW);
        assert_eq!((heights.current(NOW), heights.at_most(NOW)), (None, u32::MAX));
        assert_eq!(heights.at_most(NOW + TIME_TO_HEAR), 100);
        heights.hear(0, NOW, 500, None);
        assert_eq!(heights.at_most(NOW), 500);
    }

    #[test]
    fn the_highest_tip_ages_by_twelve_blocks_an_hour_unless_one_is_current() {
        let mut heights = Heights::new(Time::ZERO);
        assert_eq!(heights.at_most(NOW), u32::MAX);
        heights.hear(0, NOW, 0, Some(AgedHeight::new(100, 2 * HOUR)));
        heights.hear_node(NOW, AgedHeight::new(90, HOUR));
        assert_eq!([NOW, NOW + HOUR].map(|now| heights.at_most(now)), [124, 136]);
        heights.hear(0, NOW, 0, None);
        assert_eq!(heights.at_most(NOW), 124, "a restart takes nothing back");
        heights.hear_node(NOW, AgedHeight::new(105, HOUR));
        assert_eq!(heights.at_most(NOW), 117);
        heights.hear(1, NOW, 104, None);
        assert_eq!([NOW, NOW + HOUR].map(|now| heights.at_most(now)), [105, 129]);
    }

    #[test]
    fn a_pong_that_has_waited_out_a_pause_is_as_old_as_its_ping() {
        let mut heights = Heights::new(Time::ZERO);
        heights.hear(0, NOW, 100, None);
        assert_eq!((heights.current(NOW + HOUR), heights.at_most(NOW + HOUR)), (None, 112));
    }
}
