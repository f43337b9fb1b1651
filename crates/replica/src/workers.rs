//! Threads for the work that must stay out of the replica's lock: signatures, and reading history.

use std::{
    io, iter, ptr,
    sync::Arc,
    thread::{self, JoinHandle},
};

use channel::Cores;

use crate::{
    Handle,
    lanes::{Lane, Lanes},
};

/// On a full machine, heavy work gets about a tenth of the time that anything else does.
#[cfg(target_os = "linux")]
const HEAVY_NICENESS: i32 = 10;

/// More would only wait for the part of a large update that one thread must do.
const MAX_SPARE_CORES: usize = 16;

type LaneOf = fn(&Lanes) -> &Lane;

/// Dropping this discards the waiting jobs and joins the threads.
pub(crate) struct Workers {
    lanes: Arc<Lanes>,
    threads: Vec<JoinHandle<()>>,
}

impl Workers {
    pub fn start(lanes: Arc<Lanes>, replica: &Handle) -> io::Result<Self> {
        // The I/O thread and the flusher each want a core. Past 8 workers, the I/O thread is the limit.
        let cores = thread::available_parallelism()?.get();
        let (light, heavy) = (cores.saturating_sub(2).clamp(2, 8), cores.clamp(2, 8));
        let mut workers = Self { lanes, threads: Vec::new() };
        let crews: [(&str, usize, LaneOf); 3] = [
            ("worker", light, |lanes| &lanes.light),
            ("heavy-worker", heavy, |lanes| &lanes.heavy),
            ("observer-worker", 1, |lanes| &lanes.observers),
        ];
        for (name, _, lane_of) in crews.into_iter().flat_map(|crew| iter::repeat_n(crew, crew.1)) {
            let (lanes, replica) = (workers.lanes.clone(), replica.clone());
            let work = move || {
                let lane = lane_of(&lanes);
                if !ptr::eq(lane, &lanes.light) {
                    lower_priority();
                }
                while let Some(job) = lane.pop() {
                    let checked = job.checked_channel();
                    let answer = replica.run(job);
                    replica.dispatcher().perform(lane.finish(answer));
                    if let Some(channel) = checked.filter(|_| lane.has_idle_worker()) {
                        replica.signer().derive_ahead(channel);
                    }
                }
            };
            workers.threads.push(thread::Builder::new().name(name.to_owned()).spawn(work)?);
        }
        Ok(workers)
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.lanes.light.close();
        self.lanes.heavy.close();
        self.lanes.observers.close();
        self.threads.drain(..).for_each(|thread| thread.join().expect("a worker panicked"));
    }
}

/// Threads that help a heavy worker with a large commitment's signatures, in the time that other work leaves.
pub(crate) fn spare_cores() -> io::Result<Cores> {
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(thread::available_parallelism()?.get().clamp(2, MAX_SPARE_CORES) - 1)
        .thread_name(|_| "htlc-worker".to_owned())
        .start_handler(|_| lower_priority());
    pool.build().map(Cores::new).map_err(io::Error::other)
}

/// Only Linux gives each thread a niceness of its own.
pub(crate) fn lower_priority() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::nice(HEAVY_NICENESS) {
        tracing::warn!(%error, "heavy work runs at normal priority");
    }
}
