//! Any file, read as a trace. It is either refused with a message or read whole.

#![no_main]

use std::sync::LazyLock;

use tempfile::NamedTempFile;

static FILE: LazyLock<NamedTempFile> = LazyLock::new(|| NamedTempFile::new().unwrap());

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    std::fs::write(FILE.path(), data).unwrap();
    match trace::validate(FILE.path()) {
        Ok(_) => assert!(trace::Reader::open(FILE.path()).unwrap().all(|event| event.is_ok())),
        Err(error) => assert!(!error.to_string().is_empty()),
    }
});
