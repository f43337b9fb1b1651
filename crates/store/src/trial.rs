//! THROWAWAY. `$QW_TRIAL/mode` is polled for bits that switch ways to flush. Some are unsafe.
use std::{
    fs::{File, OpenOptions},
    io::{self, Write},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    sync::{
        Once,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

pub const DIRECT_LOG: u32 = 1;
pub const DIRECT_WITNESS: u32 = 2;
pub const ONE_THREAD: u32 = 4;
pub const EARLY: u32 = 8;
pub const NO_WITNESS: u32 = 16;
pub const NO_FLUSH: u32 = 32;
pub const NO_SPACING: u32 = 64;
pub const SPIN: u32 = 128;
pub const SECTORS: u32 = 256;
pub const SERIAL: u32 = 512;
pub const SLOW: u32 = 1024;
pub const BY_RATE: u32 = 2048;

static BITS: AtomicU32 = AtomicU32::new(0);
static SUMS: [AtomicU64; 16] = [const { AtomicU64::new(0) }; 16];

pub fn on(bit: u32) -> bool {
    static START: Once = Once::new();
    START.call_once(|| {
        let Ok(folder) = std::env::var("QW_TRIAL") else { return };
        std::thread::spawn(move || {
            let mut last = String::new();
            loop {
                let mode = std::fs::read_to_string(format!("{folder}/mode")).unwrap_or_default();
                if let Some(bits) = mode.split(' ').next().and_then(|it| it.parse().ok()).filter(|_| mode != last) {
                    BITS.store(bits, Relaxed);
                    let line: String = SUMS.iter().map(|it| format!("{} ", it.swap(0, Relaxed))).collect();
                    let file = File::options().append(true).create(true).open(format!("{folder}/counts"));
                    _ = file.map(|mut file| file.write_all(format!("{last}|{line}\n").as_bytes()));
                    last = mode;
                }
                std::thread::sleep(Duration::from_millis(40));
            }
        });
    });
    BITS.load(Relaxed) & bit != 0
}

pub fn note(stage: usize, since: Instant) -> Instant {
    let now = Instant::now();
    SUMS[2 * stage].fetch_add((now - since).as_nanos() as u64, Relaxed);
    SUMS[2 * stage + 1].fetch_add(1, Relaxed);
    now
}

pub fn sync(file: &File) -> io::Result<()> {
    if on(SLOW) {
        Ok(std::thread::sleep(Duration::from_millis(1)))
    } else if on(NO_FLUSH) {
        Ok(())
    } else {
        file.sync_data()
    }
}

pub fn unit() -> usize {
    if on(SECTORS) { 512 } else { 4096 }
}

pub fn open_direct(path: &Path) -> File {
    OpenOptions::new().write(true).custom_flags(rustix::fs::OFlags::DIRECT.bits() as i32).open(path).unwrap()
}

pub fn write_direct(file: &File, offset: u64, parts: [&[u8]; 2]) -> io::Result<()> {
    thread_local!(static MEMORY: std::cell::RefCell<Vec<u8>> = const { std::cell::RefCell::new(Vec::new()) });
    MEMORY.with_borrow_mut(|memory| {
        let len = (parts[0].len() + parts[1].len()).next_multiple_of(unit());
        memory.clear();
        memory.resize(len + 4096, 0);
        let start = memory.as_ptr().align_offset(4096);
        let aligned = &mut memory[start..start + len];
        aligned[..parts[0].len()].copy_from_slice(parts[0]);
        aligned[parts[0].len()..][..parts[1].len()].copy_from_slice(parts[1]);
        file.write_all_at(aligned, offset)
    })
}

pub fn write_log_direct(path: impl Fn() -> std::path::PathBuf, segment: u32, offset: u64, bytes: &[u8]) -> io::Result<()> {
    static TAIL: parking_lot::Mutex<Option<(u32, File, u64, Vec<u8>)>> = parking_lot::Mutex::new(None);
    let mut tail = TAIL.lock();
    if !tail.as_ref().is_some_and(|(open, _, end, _)| (*open, *end) == (segment, offset)) {
        let mut before = vec![0; offset as usize % 4096];
        File::open(path())?.read_exact_at(&mut before, offset / 4096 * 4096)?;
        *tail = Some((segment, open_direct(&path()), offset, before));
    }
    let (_, file, end, before) = tail.as_mut().unwrap();
    let skip = before.len() / unit() * unit();
    write_direct(file, offset - (before.len() - skip) as u64, [&before[skip..], bytes])?;
    before.extend(bytes);
    before.drain(..before.len() / 4096 * 4096);
    *end += bytes.len() as u64;
    Ok(())
}

pub fn start_writing(file: &File, offset: usize, len: usize) {
    _ = rustix::fs::fadvise(file, offset as u64, std::num::NonZeroU64::new(len as u64), rustix::fs::Advice::DontNeed);
}

pub fn fixed_gap() -> Duration {
    Duration::from_millis((BITS.load(Relaxed) >> 12 & 15).into())
}
