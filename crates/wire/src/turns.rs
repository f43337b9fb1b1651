//! Serving the nodes in turn. Each gets one read of its backlog in a round, however many connections it has, and one
//! that connects in a loop waits longer and longer.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use tokio::{
    sync::Mutex,
    task::yield_now,
    time::{Instant, sleep},
};

use crate::Member;

const LOOK_EVERY: Duration = Duration::from_millis(1);
/// A node's pings and closes stand in its backlog too, so that must keep moving.
const MOST_LOOKS: usize = 12;
/// A new connection is often a takeover, with two flushes and a look at every update that was in flight.
const PER_CONNECTION: Duration = Duration::from_millis(5);
const CONNECTIONS_AT_ONCE: u32 = 32;
/// After twice this the caller would give up, and cost another handshake.
const LONGEST_WAIT_AT_DOOR: Duration = Duration::from_secs(1);

pub struct Rota {
    members: parking_lot::Mutex<HashMap<Member, Weak<Turns>>>,
    /// When each member's connections so far will be paid for.
    paid_at: parking_lot::Mutex<HashMap<Member, Instant>>,
    is_congested: Box<dyn Fn() -> bool + Send + Sync>,
}

/// Shared by one member's connections.
pub(crate) struct Turns {
    rota: Arc<Rota>,
    member: Member,
    line: Mutex<()>,
}

impl Rota {
    /// While `is_congested` and others are connected, a backlog stays in its sender. A request that was read and then
    /// refused would have to be fetched later.
    pub fn new(is_congested: impl Fn() -> bool + Send + Sync + 'static) -> Arc<Self> {
        let (members, paid_at) = Default::default();
        Arc::new(Self { members, paid_at, is_congested: Box::new(is_congested) })
    }

    /// How long a new connection waits for its first read.
    pub(crate) fn wait_at_door(&self, member: Member, now: Instant) -> Duration {
        let (mut all, free_until) = (self.paid_at.lock(), now + PER_CONNECTION * CONNECTIONS_AT_ONCE);
        let paid_at = all.entry(member).or_insert(now);
        *paid_at = (now.max(*paid_at) + PER_CONNECTION).min(free_until + LONGEST_WAIT_AT_DOOR);
        paid_at.saturating_duration_since(free_until)
    }

    pub(crate) fn join(self: &Arc<Self>, member: Member) -> Arc<Turns> {
        let mut members = self.members.lock();
        members.get(&member).and_then(Weak::upgrade).unwrap_or_else(|| {
            let turns = Arc::new(Turns { rota: self.clone(), member, line: Mutex::default() });
            members.insert(member, Arc::downgrade(&turns));
            turns
        })
    }
}

impl Turns {
    pub fn has_company(&self) -> bool {
        self.rota.members.lock().len() > 1
    }

    /// After a read that has left more behind.
    pub async fn give_way(&self) {
        let _place = self.line.lock().await;
        yield_now().await;
        for _ in 0..MOST_LOOKS {
            if !self.has_company() || !(self.rota.is_congested)() {
                return;
            }
            sleep(LOOK_EVERY).await;
        }
    }
}

impl Drop for Turns {
    fn drop(&mut self) {
        let mut members = self.rota.members.lock();
        if members.get(&self.member).is_some_and(|turns| turns.strong_count() == 0) {
            members.remove(&self.member);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[tokio::test]
    async fn a_backlog_waits_for_a_while_and_only_beside_another_node() {
        static LOOKS: AtomicUsize = AtomicUsize::new(0);
        let rota = Rota::new(|| LOOKS.fetch_add(1, Relaxed) < usize::MAX);
        let (turns, _second_connection) = (rota.join(Member::Node), rota.join(Member::Node));
        let other = rota.join(Member::Operator);
        turns.give_way().await;
        drop(other);
        turns.give_way().await;
        assert_eq!(LOOKS.load(Relaxed), MOST_LOOKS);
    }

    #[tokio::test]
    async fn many_connections_get_no_more_turns_than_one() {
        let (rota, counts) = (Rota::new(|| false), Arc::new([0, 0].map(AtomicUsize::new)));
        for (which, member) in [(0, Member::Node); 8].into_iter().chain([(1, Member::Operator)]) {
            let (turns, counts) = (rota.join(member), counts.clone());
            tokio::spawn(async move {
                loop {
                    turns.give_way().await;
                    counts[which].fetch_add(1, Relaxed);
                }
            });
        }
        while counts[1].load(Relaxed) < 100 {
            yield_now().await;
        }
        assert!(counts[0].load(Relaxed) <= 101);
    }

    #[test]
    fn a_node_that_connects_in_a_loop_delays_only_itself_and_is_soon_forgiven() {
        let (rota, began) = (Rota::new(|| false), Instant::now());
        let after_a_loop = (0..2032).fold(began, |now, _| now + rota.wait_at_door(Member::Node, now));
        assert_eq!(after_a_loop - began, Duration::from_secs(10));
        let at_once = (0..1000).map(|_| rota.wait_at_door(Member::Node, after_a_loop));
        assert_eq!(at_once.max(), Some(LONGEST_WAIT_AT_DOOR));
        assert!(rota.wait_at_door(Member::Operator, after_a_loop).is_zero());
        assert!(rota.wait_at_door(Member::Node, after_a_loop + 2 * LONGEST_WAIT_AT_DOOR).is_zero());
    }
}
