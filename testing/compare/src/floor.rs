//! What no design avoids, each timed alone on this host.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustc_hash::FxHashMap;
use serde::Serialize;
use trace::report::Waits;

use crate::results::percentiles;
use crate::signing::{Applied, ValidatingSigner};
use crate::workload::Workload;

const SAMPLES: usize = 2000;
/// About an update with two HTLCs.
const MESSAGE_BYTES: usize = 700;
const PAGE_BYTES: usize = 4096;

#[derive(Debug, Default, Serialize)]
pub struct Floor {
    pub round_trip_ms: Waits,
    pub flush_ms: Waits,
    pub check_ms: Waits,
    pub sign_ms: Waits,
}

impl Floor {
    pub fn measure(folder: &Path, workload: &Workload, signer: &ValidatingSigner) -> Result<Self> {
        let (mut checks, mut signs, mut states) = (Vec::new(), Vec::new(), FxHashMap::default());
        for request in workload.updates().take(SAMPLES) {
            let id = request.state.id();
            let opened =
                || Applied::new(None, &workload.openings[id.0 as usize]).map(|applied| applied.state);
            let applied = Applied::new(Some(states.remove(&id).map_or_else(opened, Ok)?), request)?;
            checks.push(time(|| signer.check(&applied))?);
            signs.push(time(|| signer.sign(&applied))?);
            states.insert(id, applied.state);
        }
        let (check_ms, sign_ms) = (percentiles(checks), percentiles(signs));
        Ok(Self { round_trip_ms: round_trips()?, flush_ms: flushes(folder)?, check_ms, sign_ms })
    }

    /// A round trip, and the slowest of the three things that can run side by side.
    pub fn total(&self, at: impl Fn(&Waits) -> f64) -> f64 {
        at(&self.round_trip_ms) + at(&self.flush_ms).max(at(&self.check_ms)).max(at(&self.sign_ms))
    }
}

fn time<T>(work: impl FnOnce() -> Result<T>) -> Result<Duration> {
    let start = Instant::now();
    std::hint::black_box(work()?);
    Ok(start.elapsed())
}

fn round_trips() -> Result<Waits> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let mut near = TcpStream::connect(listener.local_addr()?)?;
    let (mut far, _) = listener.accept()?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    let mut message = [0; MESSAGE_BYTES];
    // It ends when our end closes.
    std::thread::spawn(
        move || while far.read_exact(&mut message).and_then(|()| far.write_all(&message)).is_ok() {},
    );
    let mut exchange = || Ok(near.write_all(&message).and_then(|()| near.read_exact(&mut message))?);
    Ok(percentiles((0..SAMPLES).map(|_| time(&mut exchange)).collect::<Result<_>>()?))
}

/// In a file that is already written, where a flush touches no metadata.
fn flushes(folder: &Path) -> Result<Waits> {
    let file = tempfile::tempfile_in(folder)?;
    let offsets = || (0..SAMPLES).map(|page| (page * PAGE_BYTES) as u64);
    offsets().try_for_each(|offset| file.write_all_at(&[0; PAGE_BYTES], offset))?;
    file.sync_all()?;
    let flush =
        |offset| time(|| Ok(file.write_all_at(&[1; PAGE_BYTES], offset).and_then(|()| file.sync_data())?));
    Ok(percentiles(offsets().map(flush).collect::<Result<_>>()?))
}
