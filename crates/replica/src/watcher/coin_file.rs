//! Keeps the engine's hint of fee coins for the next start. Losing it costs only time, so it is never flushed.

use std::{
    fs::{self, File},
    io,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use claims::Engine;
use parking_lot::Mutex;
use quorum::Time;
use tokio::runtime::Runtime;

const NAME: &str = "fee-coins";
const SAVE_EVERY: Duration = Duration::from_secs(2);

pub(super) struct CoinFile {
    shared: Arc<Shared>,
    save_at: Time,
}

struct Shared {
    /// Held open, so that a disk which is mounted over it is never touched.
    folder: File,
    contents: Mutex<Vec<u8>>,
}

impl CoinFile {
    pub fn load(data: &Path, engine: &mut Engine) -> io::Result<Self> {
        let mut shared = Shared { folder: File::open(data)?, contents: Mutex::default() };
        shared.contents = fs::read(shared.path()).unwrap_or_default().into();
        engine.take_coin_hint(shared.contents.get_mut());
        Ok(Self { shared: Arc::new(shared), save_at: Time::ZERO })
    }

    /// The disk may hang, so another thread writes, and only one at a time.
    pub fn follow(&mut self, engine: &Engine, now: Time, pool: &Runtime) {
        if now >= self.save_at
            && Arc::strong_count(&self.shared) == 1
            && let Some(hint) = engine.coin_hint()
        {
            self.save_at = now + SAVE_EVERY;
            if hint != *self.shared.contents.lock() {
                let shared = self.shared.clone();
                pool.spawn_blocking(move || shared.save(hint));
            }
        }
    }
}

impl Shared {
    fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}/{NAME}", self.folder.as_raw_fd()).into()
    }

    fn save(&self, hint: Vec<u8>) {
        let draft = self.path().with_extension("new");
        match fs::write(&draft, &hint).and_then(|()| fs::rename(&draft, self.path())) {
            Ok(()) => *self.contents.lock() = hint,
            Err(cause) => {
                tracing::debug!(%cause, "the list of fee coins is not saved");
                _ = fs::remove_file(draft);
            }
        }
    }
}
