//! THROWAWAY. QW_TRIAL holds letters that switch ways to flush. `n` and `f` are unsafe.
//!
//! s: the witness follows the log. n: no witness. t: ask for times. f: sleep 1 ms in place of each flush.
//! d: direct witness. k: one thread starts both writes, then flushes each. e: start the witness's write before the
//! hand-over. g: no spacing.
#![allow(unsafe_code)]
use std::{fs::File, io, os::fd::AsRawFd, sync::LazyLock};

pub fn on(letter: char) -> bool {
    static LETTERS: LazyLock<String> = LazyLock::new(|| std::env::var("QW_TRIAL").unwrap_or_default());
    LETTERS.contains(letter)
}

pub fn sync(file: &File) -> io::Result<()> {
    if on('f') { Ok(std::thread::sleep(std::time::Duration::from_millis(1))) } else { file.sync_data() }
}

pub fn start_writing(file: &File) {
    unsafe extern "C" {
        fn sync_file_range(fd: i32, offset: i64, len: i64, flags: u32) -> i32;
    }
    unsafe { sync_file_range(file.as_raw_fd(), 0, 0, 2) };
}
