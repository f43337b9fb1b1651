//! Telling the flusher how busy the cores are that this process may use, whoever keeps them so.

use std::time::Duration;

use procfs::{CpuTime, CurrentSI, KernelStats};
use rustix::thread::CpuSet;

use crate::Handle;

/// The kernel counts in steps of 10 ms.
const MEASURE_EVERY: Duration = Duration::from_millis(250);

/// Runs until the replica stops. A machine that shows no figures counts as idle.
pub(crate) async fn follow(cores: CpuSet, replica: Handle) {
    let read =
        || KernelStats::current().map_or_else(|_| Ticks::default(), |all| Ticks::of(&all.cpu_time, &cores));
    let mut before = read();
    loop {
        tokio::time::sleep(MEASURE_EVERY).await;
        let now = read();
        if replica.set_machine_load(now.load_since(std::mem::replace(&mut before, now))).is_none() {
            return;
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Ticks {
    busy: u64,
    idle: u64,
}

impl Ticks {
    fn of(by_core: &[CpuTime], cores: &CpuSet) -> Self {
        let ours = (0..CpuSet::MAX_CPU).zip(by_core).filter(|(core, _)| cores.is_set(*core));
        ours.fold(Self::default(), |sum, (_, time)| {
            let other: u64 = [time.irq, time.softirq, time.steal].into_iter().flatten().sum();
            Self {
                busy: sum.busy + time.user + time.nice + time.system + other,
                idle: sum.idle + time.idle + time.iowait.unwrap_or(0),
            }
        })
    }

    /// The kernel's count of waits for a disk can fall.
    fn load_since(self, before: Self) -> f64 {
        let (busy, idle) = (self.busy.saturating_sub(before.busy), self.idle.saturating_sub(before.idle));
        busy as f64 / (busy + idle).max(1) as f64
    }
}

#[cfg(test)]
mod tests {
    use procfs::FromReadSI;

    use super::*;

    fn ticks(lines: [&str; 2], core: usize) -> Ticks {
        let [first, second] = lines;
        let text = format!("cpu  {first}\ncpu0 {first}\ncpu1 {second}\nctxt 1\nbtime 1\nprocesses 1\n");
        let all = KernelStats::from_read(text.as_bytes(), procfs::current_system_info()).unwrap();
        let mut cores = CpuSet::new();
        cores.set(core);
        Ticks::of(&all.cpu_time, &cores)
    }

    #[test]
    fn only_the_allowed_cores_count_and_waiting_for_a_disk_is_idle() {
        let before = ["10 0 0 10 0 0 0 0"; 2];
        let now = ["110 0 0 10 0 0 0 0", "15 5 5 35 50 3 2 5"];
        assert_eq!([0, 1].map(|core| ticks(now, core).load_since(ticks(before, core))), [1.0, 0.25]);
        assert_eq!(Ticks::default().load_since(ticks(now, 0)), 0.0);
    }
}
