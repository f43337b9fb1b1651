//! A trial of ways to send the manager. With `QW_MANAGER_TRIAL` set, it prints each one's medians every 100 commits.

use std::{
    collections::{BTreeMap, HashSet},
    time::{Duration, Instant},
};

use fastcdc::v2020::FastCDC;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::delta::Bytes;

#[derive(Default)]
struct Trial {
    last: Bytes,
    hashes: BTreeMap<u32, HashSet<u64>>,
    samples: BTreeMap<String, Vec<(usize, Duration)>>,
}

static TRIAL: Mutex<Option<Trial>> = Mutex::new(None);

pub(crate) fn compare(new: &Bytes, encoding: Duration, chosen: (usize, Duration)) {
    if std::env::var_os("QW_MANAGER_TRIAL").is_none() {
        return;
    }
    let mut trial = TRIAL.lock();
    let Trial { last, hashes, samples } = trial.get_or_insert_default();
    samples.entry("whole (LDK's encoding)".into()).or_default().push((new.len(), encoding));
    samples.entry("chunks of 256, cut again only where changed".into()).or_default().push(chosen);
    let mut time = |name: String, bytes: &mut dyn FnMut() -> usize| {
        let started = Instant::now();
        samples.entry(name).or_default().push((bytes(), started.elapsed()));
    };
    time("fixed blocks of 4096".into(), &mut || {
        4096 * (new.len().div_ceil(4096)
            - new.chunks(4096).zip(last.chunks(4096)).filter(|(a, b)| a == b).count())
    });
    for usual in [256, 4096] {
        time(format!("chunks of {usual}, all cut and hashed"), &mut || {
            let chunks = FastCDC::new(new, usual / 4, usual, usual * 4);
            let all: Vec<_> =
                chunks.map(|cut| (xxh3_64(&new[cut.offset..][..cut.length]), cut.length)).collect();
            let old = hashes.insert(usual, all.iter().map(|(hash, _)| *hash).collect()).unwrap_or_default();
            all.iter().filter(|(hash, _)| !old.contains(hash)).map(|(_, length)| length).sum()
        });
    }
    *last = new.clone();
    for (name, samples) in samples.iter_mut().filter(|(_, samples)| samples.len() == 100) {
        let (mut bytes, mut times): (Vec<_>, Vec<_>) = samples.drain(..).unzip();
        bytes.sort();
        times.sort();
        eprintln!("{name}: {} bytes, {:?}", bytes[50], times[50]);
    }
}
