//! Asking the kernel to run a thread as soon as it wakes.

/// The shortest that Linux grants, and about what such a thread does in one turn.
const SHORT_SLICE_NANOSECONDS: u64 = 100_000;
/// Just over the usual slice, which is at most 3 ms.
const LONG_SLICE_NANOSECONDS: u64 = 4_000_000;

/// For a thread that every update passes through, and that does little for each.
///
/// A thread with a shorter time slice takes the core from one with a longer, so it no longer waits behind a
/// signature. It gets no larger share of the time, and needs no privilege. Linux ignores this before 6.12.
/// The gain is in journal/wake-ups.md.
pub fn take_short_slices() {
    take_slices(SHORT_SLICE_NANOSECONDS);
}

/// For a thread that computes for long stretches. Any thread with the usual slice then takes the core from it at once,
/// such as those of the kernel that finish a flush. The gain is in journal/heavy-load.md.
pub fn take_long_slices() {
    take_slices(LONG_SLICE_NANOSECONDS);
}

#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn take_slices(nanoseconds: u64) {
    #[cfg(target_os = "linux")]
    if let Err(error) = set_slice(nanoseconds) {
        tracing::debug!(%error, "this thread keeps the usual time slice");
    }
}

/// Keeps the policy and the niceness that the operator chose.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "neither std, rustix nor nix wraps sched_setattr(2)")]
fn set_slice(nanoseconds: u64) -> std::io::Result<()> {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: rustix::process::getpriority_process(None)?,
        sched_priority: 0,
        sched_runtime: nanoseconds,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel reads `size` bytes of `attributes`, which outlives the call, and keeps no pointer.
    match unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } {
        0 => Ok(()),
        _ => Err(std::io::Error::last_os_error()),
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::process::{getpriority_process, nice};

    use super::*;

    #[test]
    fn a_thread_keeps_its_niceness() {
        let check = || {
            let niceness = nice(3).unwrap();
            take_short_slices();
            assert_eq!(getpriority_process(None).unwrap(), niceness);
        };
        std::thread::spawn(check).join().unwrap();
    }
}
