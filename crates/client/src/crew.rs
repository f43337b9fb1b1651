//! The threads that the clients of one process share. A *crew* has an event loop, which reads, takes calls and sends.
//! While a client is so busy that its updates share packets, the crew's sending thread takes over its calls and sends.
//!
//! Waking a thread costs more than an update's own work, so a light load stays on one. journal/writer-hand-overs.md has
//! the figures.

use std::{
    collections::BTreeSet,
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    pin::pin,
    sync::{Arc, Weak},
    thread,
    time::Instant,
};

use futures_channel::oneshot;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use tokio::{
    runtime,
    sync::Notify,
    task::{JoinSet, yield_now},
    time::sleep_until,
};

use crate::driver::{Driver, Turn};

/// There is one for every two cores, up to this many. A loop that serves many clients wakes less often for each.
const MAX_CREWS: usize = 8;

static CREWS: Mutex<Vec<Weak<Crew>>> = Mutex::new(Vec::new());

/// Its threads end when this is dropped.
pub(crate) struct Crew {
    schedule: Arc<Schedule>,
    pub event_loop: runtime::Handle,
    /// The loop ends when this is dropped.
    _is_needed: oneshot::Sender<()>,
}

/// When each busy client next needs the sending thread, whose sleeps are finer than the loop's millisecond.
#[derive(Default)]
struct Schedule {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    clients: FxHashMap<u64, BusyClient>,
    /// Each client but the one that has its turn.
    turns: BTreeSet<(Instant, u64)>,
    last_number: u64,
    is_over: bool,
}

struct BusyClient {
    driver: Arc<Driver>,
    /// Takes the first turn that is light. It is dropped if the client has ended.
    hand_back: oneshot::Sender<Turn>,
    /// `None` during its turn.
    turn_at: Option<Instant>,
    rests_until: Instant,
}

/// Calls whichever thread takes one client's turns.
pub(crate) struct Bell {
    on_loop: Notify,
    schedule: Arc<Schedule>,
    number: u64,
}

/// One client's panic ends its calls, and nobody else's.
struct RetireOnDrop(Arc<Driver>);

impl Crew {
    pub fn least_busy() -> io::Result<Arc<Self>> {
        let (mut crews, cores) = (CREWS.lock(), thread::available_parallelism()?.get());
        crews.retain(|crew| crew.strong_count() > 0);
        let least_busy = crews.iter().min_by_key(|crew| crew.strong_count()).and_then(Weak::upgrade);
        if let Some(crew) = least_busy.filter(|_| crews.len() >= cores.div_ceil(2).min(MAX_CREWS)) {
            return Ok(crew);
        }
        let crew = Arc::new(Self::start()?);
        crews.push(Arc::downgrade(&crew));
        Ok(crew)
    }

    fn start() -> io::Result<Self> {
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let (_is_needed, ended) = oneshot::channel();
        let crew = Self { schedule: Arc::default(), event_loop: runtime.handle().clone(), _is_needed };
        thread::Builder::new().name("quorum-loop".to_owned()).spawn(move || runtime.block_on(ended))?;
        let schedule = crew.schedule.clone();
        thread::Builder::new().name("quorum-sender".to_owned()).spawn(move || schedule.give_turns())?;
        Ok(crew)
    }

    pub fn new_bell(&self) -> Bell {
        let mut state = self.schedule.state.lock();
        state.last_number += 1;
        Bell { on_loop: Notify::new(), schedule: self.schedule.clone(), number: state.last_number }
    }

    /// Keeps the driver and its connections' tasks until its inbox is closed.
    pub fn take_on(&self, driver: Arc<Driver>, tasks: JoinSet<()>) {
        let driver = RetireOnDrop(driver);
        self.event_loop.spawn(async move {
            let (_tasks, driver) = (tasks, driver);
            take_turns(&driver.0).await
        });
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.schedule.state.lock().is_over = true;
        self.schedule.changed.notify_one();
    }
}

impl Drop for RetireOnDrop {
    fn drop(&mut self) {
        self.0.retire();
    }
}

/// Runs on the loop until the client ends.
async fn take_turns(driver: &Arc<Driver>) -> Option<()> {
    let (bell, mut timer) = (&driver.inbox.bell, pin!(sleep_until(Instant::now().into())));
    loop {
        let mut turn = driver.take_turn()?;
        if !turn.is_light {
            turn = bell.hand_to_sender(driver, turn).await.ok()?;
        }
        if driver.inbox.needs_turn() || turn.wake_at <= Instant::now() {
            // Calls that keep coming must not keep the sockets waiting.
            yield_now().await;
            continue;
        }
        timer.as_mut().reset(turn.wake_at.into());
        while !driver.inbox.needs_turn() {
            tokio::select! {
                biased;
                () = bell.on_loop.notified() => {}
                () = &mut timer => break,
            }
        }
    }
}

impl Bell {
    /// The client gets a turn as soon as its rest is over. During a turn this does nothing, since its inbox is asked afterwards.
    pub fn ring(&self) {
        self.on_loop.notify_one();
        let mut state = self.schedule.state.lock();
        let State { clients, turns, .. } = &mut *state;
        let Some(BusyClient { turn_at: Some(turn_at), rests_until, .. }) = clients.get_mut(&self.number)
        else {
            return;
        };
        let soonest = Instant::now().max(*rests_until);
        if soonest < *turn_at {
            turns.remove(&(std::mem::replace(turn_at, soonest), self.number));
            turns.insert((soonest, self.number));
            self.schedule.notify_if_first(state, self.number);
        }
    }

    fn hand_to_sender(&self, driver: &Arc<Driver>, last: Turn) -> oneshot::Receiver<Turn> {
        let ((hand_back, handed_back), mut state) = (oneshot::channel(), self.schedule.state.lock());
        if !state.is_over {
            let client = BusyClient {
                driver: driver.clone(),
                hand_back,
                turn_at: None,
                rests_until: last.rests_until,
            };
            state.clients.insert(self.number, client);
            state.plan_next(self.number, last);
            self.schedule.notify_if_first(state, self.number);
        }
        handed_back
    }
}

impl Schedule {
    fn notify_if_first(&self, state: MutexGuard<'_, State>, number: u64) {
        let is_first = state.turns.first().is_some_and(|(_, first)| *first == number);
        drop(state);
        if is_first {
            self.changed.notify_one();
        }
    }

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
        // A driver's bell holds this schedule.
        let clients = std::mem::take(&mut state.clients);
        drop((state, clients));
    }
}

impl State {
    fn plan_next(&mut self, number: u64, Turn { rests_until, wake_at, .. }: Turn) {
        let client = self.clients.get_mut(&number).expect("only the sending thread removes clients");
        let turn_at =
            if client.driver.inbox.needs_turn() { Instant::now() } else { wake_at }.max(rests_until);
        (client.turn_at, client.rests_until) = (Some(turn_at), rests_until);
        self.turns.insert((turn_at, number));
    }
}

fn give_turn(state: &mut MutexGuard<'_, State>, number: u64) {
    let client = state.clients.get_mut(&number).expect("a client stays while it has a turn");
    client.turn_at = None;
    let driver = client.driver.clone();
    match MutexGuard::unlocked(state, move || catch_unwind(AssertUnwindSafe(|| driver.take_turn()))) {
        Ok(Some(turn)) if !turn.is_light => state.plan_next(number, turn),
        last => {
            let client = state.clients.remove(&number).expect("only this thread removes clients");
            MutexGuard::unlocked(state, move || {
                let BusyClient { hand_back, driver: _driver, .. } = client;
                last.ok().flatten().map(|turn| hand_back.send(turn))
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_clients_share_a_few_crews() {
        let crews = Vec::from_iter((0..1000).map(|_| Crew::least_busy().unwrap()));
        let distinct = BTreeSet::from_iter(crews.iter().map(Arc::as_ptr));
        let cores = thread::available_parallelism().unwrap().get();
        assert_eq!(distinct.len(), cores.div_ceil(2).min(MAX_CREWS));
    }
}
