//! The threads that the clients of one process share: a *crew* has one that sends and one that reads.
//!
//! Each client has a crew to itself until there is one for every four cores. A thread that serves several clients wakes
//! less often than one for each would.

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

const CORES_PER_CREW: usize = 4;

static CREWS: Mutex<Vec<Weak<Crew>>> = Mutex::new(Vec::new());

/// Its threads end when this is dropped.
pub(crate) struct Crew {
    schedule: Arc<Schedule>,
    pub reader: runtime::Handle,
    /// The reader ends when this is dropped.
    _is_needed: oneshot::Sender<()>,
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
    turns: BTreeSet<(Instant, u64)>,
    last_number: u64,
    is_over: bool,
}

struct Client {
    driver: Arc<Driver>,
    /// Its connections, which end with it.
    _tasks: JoinSet<()>,
    /// `None` from when its turn begins until the next is asked for.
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
        if let Some(crew) = least_busy.filter(|_| crews.len() >= cores.div_ceil(CORES_PER_CREW)) {
            return Ok(crew);
        }
        let crew = Arc::new(Self::start()?);
        crews.push(Arc::downgrade(&crew));
        Ok(crew)
    }

    fn start() -> io::Result<Self> {
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let (_is_needed, ended) = oneshot::channel();
        let crew = Self { schedule: Arc::default(), reader: runtime.handle().clone(), _is_needed };
        thread::Builder::new().name("quorum-reader".to_owned()).spawn(move || runtime.block_on(ended))?;
        let schedule = crew.schedule.clone();
        thread::Builder::new().name("quorum-sender".to_owned()).spawn(move || schedule.give_turns())?;
        Ok(crew)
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
    /// The client gets a turn as soon as its rest is over.
    pub fn ring(&self) {
        self.ring_at(Instant::now());
    }

    pub fn ring_at(&self, at: Instant) {
        if self.schedule.state.lock().bring_forward(self.number, at) {
            self.schedule.changed.notify_one();
        }
    }
}

impl State {
    /// Returns whether that has moved the first turn of all.
    fn bring_forward(&mut self, number: u64, at: Instant) -> bool {
        let Some(client) = self.clients.get_mut(&number) else { return false };
        let at = client.turn_at.map_or(at, |planned| planned.min(at)).max(client.rests_until);
        match client.turn_at.replace(at) {
            Some(planned) if planned == at => return false,
            Some(planned) => _ = self.turns.remove(&(planned, number)),
            None => {}
        }
        self.turns.insert((at, number));
        self.turns.first() == Some(&(at, number))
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
    // It may have been rung during its last turn.
    let Some(client) = state.clients.get_mut(&number) else { return };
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
    state.clients.get_mut(&number).expect("only this thread removes clients").rests_until = rests_until;
    state.bring_forward(number, if driver.inbox.needs_turn() { Instant::now() } else { wake_at });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_clients_have_a_crew_for_every_four_cores() {
        let crews = Vec::from_iter((0..1000).map(|_| Crew::least_busy().unwrap()));
        let distinct = BTreeSet::from_iter(crews.iter().map(Arc::as_ptr));
        assert_eq!(distinct.len(), thread::available_parallelism().unwrap().get().div_ceil(4));
    }
}
