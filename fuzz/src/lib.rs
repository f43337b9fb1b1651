//! What the targets share with each other, and with the ordinary suite's seeded mutation tests.

#[allow(dead_code)]
#[path = "../../crates/consensus/tests/protocol/bench.rs"]
mod bench;
#[path = "../../crates/consensus/tests/protocol/recording.rs"]
pub mod recording;

use std::{path::PathBuf, sync::LazyLock};

/// For a parser that takes a path.
pub fn file_with(name: &str, bytes: &[u8]) -> PathBuf {
    static FOLDER: LazyLock<tempfile::TempDir> = LazyLock::new(|| tempfile::tempdir().unwrap());
    let path = FOLDER.path().join(name);
    std::fs::write(&path, bytes).unwrap();
    path
}
