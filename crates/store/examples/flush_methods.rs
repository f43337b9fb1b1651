//! Compares ways to make 800 bytes durable, with five writers on one disk taking turns by method.

use std::{
    fs::OpenOptions,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    time::{Duration, Instant},
};

use rustix::fs::OFlags;

const BLOCK: usize = 4096;
const FLUSHES: usize = 1500;

fn writer(path: &Path, prewritten: bool, flags: OFlags) -> Vec<Duration> {
    let mut options = OpenOptions::new();
    let file = options.create_new(true).write(true).custom_flags(flags.bits() as i32).open(path).unwrap();
    let memory = vec![1u8; 66 * BLOCK];
    let aligned = &memory[memory.as_ptr().align_offset(BLOCK)..];
    if prewritten {
        for chunk in 0..8 {
            file.write_all_at(&aligned[..64 * BLOCK], (chunk * 64 * BLOCK) as u64).unwrap();
        }
        file.sync_all().unwrap();
    }
    std::thread::sleep(Duration::from_millis(100));
    let flush = |n: usize| {
        let (mut from, mut to) = (n * 800, n * 800 + 800);
        if flags.contains(OFlags::DIRECT) {
            (from, to) = (from / BLOCK * BLOCK, to.next_multiple_of(BLOCK));
        }
        let start = Instant::now();
        file.write_all_at(&aligned[..to - from], from as u64).unwrap();
        if !flags.contains(OFlags::DSYNC) {
            file.sync_data().unwrap();
        }
        start.elapsed()
    };
    (0..FLUSHES).map(flush).collect()
}

fn main() {
    for _ in 0..3 {
        for (name, prewritten, flags) in [
            ("append, fdatasync", false, OFlags::empty()),
            ("pre-written, fdatasync", true, OFlags::empty()),
            ("pre-written, O_DIRECT, fdatasync", true, OFlags::DIRECT),
            ("append, O_DIRECT|O_DSYNC", false, OFlags::DIRECT | OFlags::DSYNC),
            ("pre-written, O_DIRECT|O_DSYNC", true, OFlags::DIRECT | OFlags::DSYNC),
        ] {
            let folder = tempfile::tempdir().unwrap();
            let writers = [0, 1, 2, 3, 4].map(|n| {
                let path = folder.path().join(n.to_string());
                std::thread::spawn(move || writer(&path, prewritten, flags))
            });
            let mut waits: Vec<_> = writers.into_iter().flat_map(|w| w.join().unwrap()).collect();
            waits.sort();
            println!(
                "{name:34} p50 {:>9.0?} p99 {:>9.2?}",
                waits[waits.len() / 2],
                waits[waits.len() * 99 / 100]
            );
        }
    }
}
