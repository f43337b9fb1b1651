//! The threads that the clients of one process share: a *crew* has one that sends, and one or two that read.
//!
//! Each client has a crew to itself until there is one for every core, since more threads would only take turns.

use std::{
    collections::BTreeSet,
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, Weak},
    thread,
    time::Instant,
};

use futures_channel::oneshot;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use tokio::{runtime, task::JoinSet};

use crate::driver::Driver;

static CREWS: Mutex<Vec<Weak<Crew>>> = Mutex::new(Vec::new());

/// Its threads end when this is dropped.
pub(crate) struct Crew {
    schedule: Arc<Schedule>,
    /// Each ends when its sender is dropped.
    readers: Vec<(runtime::Handle, oneshot::Sender<()>)>,
}

/// When each client next needs the sending thread.
#[derive(Default)]
struct Schedule {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    clients: FxHashMap<u64, Client>,
    /// Each client but the one that has its turn.
    turns: BTreeSet<(Instant, u64)>,
    last_number: u64,
    is_over: bool,
}

struct Client {
    driver: Arc<Driver>,
    /// Its connections, which end with it.
    _tasks: JoinSet<()>,
    /// `None` during its turn.
    turn_at: Option<Instant>,
    rests_until: Instant,
}

/// Calls the sending thread to one client.
pub(crate) struct Bell {
    schedule: Arc<Schedule>,
    number: u64,
}

impl Crew {
    pub fn least_busy() -> io::Result<Arc<Self>> {
        let (mut crews, cores) = (CREWS.lock(), thread::available_parallelism()?.get());
        crews.retain(|crew| crew.strong_count() > 0);
        let least_busy = crews.iter().min_by_key(|crew| crew.strong_count()).and_then(Weak::upgrade);
        if let Some(crew) = least_busy.filter(|_| crews.len() >= cores.div_ceil(*crate::trial::CORES)) {
            return Ok(crew);
        }
        let crew = Arc::new(Self::start((cores / 4).clamp(1, *crate::trial::READERS))?);
        crews.push(Arc::downgrade(&crew));
        Ok(crew)
    }

    fn start(readers: usize) -> io::Result<Self> {
        let mut crew = Self { schedule: Arc::default(), readers: Vec::new() };
        for _ in 0..readers {
            let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
            let (is_needed, ended) = oneshot::channel();
            crew.readers.push((runtime.handle().clone(), is_needed));
            thread::Builder::new().name("quorum-reader".to_owned()).spawn(move || runtime.block_on(ended))?;
        }
        let schedule = crew.schedule.clone();
        thread::Builder::new().name("quorum-sender".to_owned()).spawn(move || schedule.give_turns())?;
        Ok(crew)
    }

    pub fn reader_of(&self, replica: u8) -> &runtime::Handle {
        &self.readers[usize::from(replica) % self.readers.len()].0
    }

    pub fn new_bell(&self) -> Bell {
        let mut state = self.schedule.state.lock();
        state.last_number += 1;
        Bell { schedule: self.schedule.clone(), number: state.last_number }
    }

    /// Keeps the driver and its tasks until its inbox is closed.
    pub fn take_on(&self, driver: Arc<Driver>, tasks: JoinSet<()>) {
        let (mut state, now, number) = (self.schedule.state.lock(), Instant::now(), driver.inbox.bell.number);
        state.clients.insert(number, Client { driver, _tasks: tasks, turn_at: Some(now), rests_until: now });
        state.turns.insert((now, number));
        self.schedule.changed.notify_one();
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.schedule.state.lock().is_over = true;
        self.schedule.changed.notify_one();
    }
}

impl Bell {
    /// The client gets a turn as soon as its rest is over. During a turn this does nothing, since its inbox is asked afterwards.
    pub fn ring(&self) {
        let mut state = self.schedule.state.lock();
        let State { clients, turns, .. } = &mut *state;
        let Some(Client { turn_at: Some(turn_at), rests_until, .. }) = clients.get_mut(&self.number) else {
            return;
        };
        let soonest = Instant::now().max(*rests_until);
        if soonest < *turn_at {
            turns.remove(&(std::mem::replace(turn_at, soonest), self.number));
            turns.insert((soonest, self.number));
            let is_first = turns.first() == Some(&(soonest, self.number));
            drop(state);
            if is_first {
                self.schedule.changed.notify_one();
            }
        }
    }
}

impl Schedule {
    fn give_turns(&self) {
        let mut state = self.state.lock();
        while !state.is_over {
            match state.turns.first().copied() {
                None => self.changed.wait(&mut state),
                Some((at, _)) if Instant::now() < at => _ = self.changed.wait_until(&mut state, at),
                Some((_, number)) => {
                    state.turns.pop_first();
                    give_turn(&mut state, number);
                }
            }
        }
        // A driver's bell holds this schedule, and dropping a task rings it.
        let clients = std::mem::take(&mut state.clients);
        drop((state, clients));
    }
}

fn give_turn(state: &mut MutexGuard<'_, State>, number: u64) {
    let client = state.clients.get_mut(&number).expect("a client stays while it has a turn");
    client.turn_at = None;
    let driver = client.driver.clone();
    // One client's panic ends its calls, and nobody else's.
    let turn = MutexGuard::unlocked(state, || catch_unwind(AssertUnwindSafe(|| driver.send_unless_closed())));
    let Ok(Some((rests_until, wake_at))) = turn else {
        let client = state.clients.remove(&number);
        return MutexGuard::unlocked(state, || {
            driver.retire();
            drop((client, driver));
        });
    };
    let turn_at = if driver.inbox.needs_turn() { Instant::now() } else { wake_at }.max(rests_until);
    let client = state.clients.get_mut(&number).expect("only this thread removes clients");
    (client.turn_at, client.rests_until) = (Some(turn_at), rests_until);
    state.turns.insert((turn_at, number));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_clients_have_a_crew_for_each_core() {
        let crews = Vec::from_iter((0..1000).map(|_| Crew::least_busy().unwrap()));
        let distinct = BTreeSet::from_iter(crews.iter().map(Arc::as_ptr));
        assert_eq!(distinct.len(), thread::available_parallelism().unwrap().get());
    }
}
