//! Threads for the work that must stay out of the replica's lock: signatures, and reading history.

use std::{
    io, iter,
    num::NonZeroU8,
    ptr,
    sync::Arc,
    thread::{self, JoinHandle},
    time::Instant,
};

use channel::Cores;

use crate::{
    Handle, courier,
    lanes::{Lane, Lanes},
    right_of_way::RightOfWay,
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
    pub right_of_way: Arc<RightOfWay>,
    threads: Vec<JoinHandle<()>>,
}

impl Workers {
    pub fn start(lanes: Arc<Lanes>, replica: &Handle, setting: Option<NonZeroU8>) -> io::Result<Self> {
        // Past 8 workers, the I/O thread is the limit.
        let cores = thread::available_parallelism()?.get();
        let count = setting.map_or(cores.clamp(2, 8), |count| count.get().into());
        replica.drive(|machine, _| machine.set_workers(count as u16));
        let mut workers = Self { lanes, right_of_way: RightOfWay::new(count)?.into(), threads: Vec::new() };
        let (courier, thread) = courier::start(replica.clone())?;
        workers.threads.push(thread);
        let crews: [(&str, usize, LaneOf); 4] = [
            ("worker", count, |lanes| &lanes.light),
            ("copier", 1, |lanes| &lanes.copies),
            ("heavy-worker", count, |lanes| &lanes.heavy),
            ("observer-worker", 1, |lanes| &lanes.observers),
        ];
        for (name, threads, lane_of) in crews.into_iter().flat_map(|crew| iter::repeat_n(crew, crew.1)) {
            let (lanes, replica, courier) = (workers.lanes.clone(), replica.clone(), courier.clone());
            let right_of_way = workers.right_of_way.clone();
            let work = move || {
                let lane = lane_of(&lanes);
                let is_light = ptr::eq(lane, &lanes.light);
                let has_low_priority = !is_light && !ptr::eq(lane, &lanes.copies);
                if has_low_priority {
                    lower_priority();
                }
                while let Some((queued, job)) = lane.pop(|refusals| replica.dispatcher().perform(refusals)) {
                    let (began, request) = (Instant::now(), job.request());
                    let finished = if is_light && job.is_for_update() {
                        right_of_way.give(|| replica.run(job))
                    } else {
                        replica.run(job)
                    };
                    let answer = if has_low_priority {
                        courier.send(finished).expect("the courier outlives the workers");
                        None
                    } else {
                        replica.hand_in(finished)
                    };
                    replica.dispatcher().perform(lane.finish(
                        request,
                        began.elapsed() / threads as u32,
                        answer,
                    ));
                    if is_light {
                        replica.timings().job_wait.observe((began - queued).as_secs_f64());
                        replica.timings().job_run.observe(began.elapsed().as_secs_f64());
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
        self.lanes.copies.close();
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
