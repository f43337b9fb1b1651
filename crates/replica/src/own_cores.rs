//! A core each for the I/O thread and the flushes, so that neither waits behind a signature. See journal/own-cores.md.

use std::{fs, io, path::Path};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tracing::{info, warn};

/// The workers need two.
const LEAST_CORES: usize = 4;
/// With fewer, the workers would miss the two too much for it to be done unasked.
const LEAST_CORES_UNASKED: usize = 8;

/// Where each thread may run. A new thread takes its parent's cores.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Places {
    pub all: CpuSet,
    pub io: CpuSet,
    /// The log's and the witness's. They mostly sleep, and one core hands over between them quickest.
    pub flushes: CpuSet,
    pub others: CpuSet,
}

impl Places {
    pub fn choose(setting: Option<bool>) -> io::Result<Self> {
        let all = sched_getaffinity(None)?;
        let has_partition = || {
            let listed = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
            let own = listed.lines().find_map(|line| line.strip_prefix("0::/"));
            own.is_some_and(|own| is_alone_in_partition(&Path::new("/sys/fs/cgroup").join(own)))
        };
        let places = Self::among(all, setting, has_partition);
        if places.io != all {
            info!(cores = all.count(), "the I/O thread and the flushes have a core each");
        } else if setting == Some(true) {
            warn!(cores = all.count(), "own_cores needs {LEAST_CORES} cores, and stays off");
        }
        Ok(places)
    }

    fn among(all: CpuSet, setting: Option<bool>, has_partition: impl Fn() -> bool) -> Self {
        let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|core| all.is_set(*core)));
        let is_wanted = setting.unwrap_or_else(|| cores.len() >= LEAST_CORES_UNASKED && has_partition());
        if !is_wanted || cores.len() < LEAST_CORES {
            return Self { all, io: all, flushes: all, others: all };
        }
        Self { all, io: set_of(&cores[..1]), flushes: set_of(&cores[1..2]), others: set_of(&cores[2..]) }
    }

    /// Moves the calling thread. With no cores of their own, threads are left to follow their cgroup's.
    pub fn enter(&self, place: &CpuSet) {
        if self.io != self.all
            && let Err(error) = sched_setaffinity(None, place)
        {
            warn!(%error, "a thread shares its cores with the others");
        }
    }

    /// The threads that `start` makes keep off the two cores, unless they enter them.
    pub fn around<T>(&self, start: impl FnOnce() -> T) -> T {
        self.enter(&self.others);
        let started = start();
        self.enter(&self.all);
        started
    }
}

fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    set
}

/// The kernel then gives its cores to no other process.
fn is_alone_in_partition(cgroup: &Path) -> bool {
    let read = |name| fs::read_to_string(cgroup.join(name)).unwrap_or_default();
    read("cpuset.cpus.partition").trim() == "root" && read("cgroup.procs").lines().count() == 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cores_are_given_out_if_asked_for_or_if_there_are_many_that_nobody_shares() {
        let is_on = |count, setting, has_partition| {
            let places = Places::among(set_of(&Vec::from_iter(0..count)), setting, || has_partition);
            places.io != places.all
        };
        assert!(is_on(4, Some(true), false) && is_on(8, None, true));
        assert!(!is_on(3, Some(true), true) && !is_on(7, None, true));
        assert!(!is_on(32, None, false) && !is_on(32, Some(false), true));
        let Places { io, flushes, others, .. } = Places::among(set_of(&[3, 4, 9, 11]), Some(true), || false);
        assert_eq!([io, flushes, others], [&[3][..], &[4], &[9, 11]].map(set_of));
    }

    #[test]
    fn only_a_valid_partition_with_one_process_shows_that_nobody_shares_them() {
        let cgroup = tempfile::tempdir().unwrap();
        assert!(!is_alone_in_partition(cgroup.path()));
        for (partition, processes, expected) in [
            ("root\n", "7\n", true),
            ("root\n", "7\n8\n", false),
            ("member\n", "7\n", false),
            ("root invalid (Cpu list in cpuset.cpus not exclusive)\n", "7\n", false),
        ] {
            fs::write(cgroup.path().join("cpuset.cpus.partition"), partition).unwrap();
            fs::write(cgroup.path().join("cgroup.procs"), processes).unwrap();
            assert_eq!(is_alone_in_partition(cgroup.path()), expected);
        }
    }

    #[test]
    fn threads_keep_the_place_in_which_they_were_started_and_the_caller_gets_its_own_back() {
        let (all, own) = (sched_getaffinity(None).unwrap(), || sched_getaffinity(None).unwrap());
        let others = set_of(&[rustix::thread::sched_getcpu()]);
        let places = Places { all, io: CpuSet::new(), flushes: all, others };
        assert_eq!(places.around(|| std::thread::spawn(own)).join().unwrap(), others);
        assert_eq!(own(), all);
    }
}
