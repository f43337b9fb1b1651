//! Switches and counters for comparing designs within one run. `$QW_TRIAL` names a folder, whose `mode` is polled.

use std::{
    io::Write,
    sync::{
        LazyLock, Once,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

static BITS: AtomicU32 = AtomicU32::new(0);
static COUNTS: LazyLock<Vec<AtomicU32>> = LazyLock::new(|| (0..1 << 14).map(|_| AtomicU32::new(0)).collect());

pub fn on(bit: u32) -> bool {
    static START: Once = Once::new();
    START.call_once(|| {
        let Ok(folder) = std::env::var("QW_TRIAL") else { return BITS.store(0, Relaxed) };
        let follow = move || {
            let mut last = String::new();
            loop {
                let mode = std::fs::read_to_string(format!("{folder}/mode")).unwrap_or_default();
                if let Some(bits) = mode.split(' ').next().and_then(|bits| bits.parse().ok()).filter(|_| mode != last) {
                    BITS.store(bits, Relaxed);
                    let counts = COUNTS.iter().map(|count| count.swap(0, Relaxed)).enumerate();
                    let line: String = counts.filter(|one| one.1 > 0).map(|(key, n)| format!("{key}:{n},")).collect();
                    let file = std::fs::File::options().append(true).create(true).open(format!("{folder}/counts"));
                    _ = file.map(|mut file| file.write_all(format!("{last}|{line}\n").as_bytes()));
                    last = mode;
                }
                std::thread::sleep(Duration::from_millis(20));
            }
        };
        _ = std::thread::Builder::new().name("delay-line".into()).spawn(follow);
    });
    BITS.load(Relaxed) & bit != 0
}

pub fn count(table: usize, key: usize) {
    COUNTS[table << 12 | key.min(4095)].fetch_add(1, Relaxed);
}
