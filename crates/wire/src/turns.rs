//! Reading the nodes in turn. Each gets one read of its backlog in a round, however many connections it has.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use tokio::{sync::Mutex, task::yield_now, time::sleep};

use crate::Member;

const LOOK_EVERY: Duration = Duration::from_millis(1);
/// A node's pings and closes stand in its backlog too, so that goes on at 64 KiB in about 100 ms at the least.
const MOST_LOOKS: usize = 50;

pub struct Rota {
    members: parking_lot::Mutex<HashMap<Member, Weak<Turns>>>,
    is_congested: Box<dyn Fn() -> bool + Send + Sync>,
}

/// Shared by one member's connections.
pub struct Turns {
    rota: Arc<Rota>,
    member: Member,
    line: Mutex<()>,
}

impl Rota {
    /// While `is_congested` and others are connected, a backlog stays in its sender. A request that was read and then refused
    /// would have to be fetched later.
    pub fn new(is_congested: impl Fn() -> bool + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self { members: Default::default(), is_congested: Box::new(is_congested) })
    }

    pub fn join(self: &Arc<Self>, member: Member) -> Arc<Turns> {
        let mut members = self.members.lock();
        members.get(&member).and_then(Weak::upgrade).unwrap_or_else(|| {
            let turns = Arc::new(Turns { rota: self.clone(), member, line: Mutex::default() });
            members.insert(member, Arc::downgrade(&turns));
            turns
        })
    }
}

impl Turns {
    /// After a read that has left more behind.
    pub(crate) async fn give_way(&self) {
        let _place = self.line.lock().await;
        yield_now().await;
        for _ in 0..MOST_LOOKS {
            if self.rota.members.lock().len() < 2 || !(self.rota.is_congested)() {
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
}
