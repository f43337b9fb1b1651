//! A trial's switches.

use std::sync::LazyLock;

fn var(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

pub static SPIN: LazyLock<usize> = LazyLock::new(|| var("QW_SPIN", 0));
pub static READERS: LazyLock<usize> = LazyLock::new(|| var("QW_READERS", 2));
pub static CORES: LazyLock<usize> = LazyLock::new(|| var("QW_CORES", 1));
/// Under a light load: 0 the sending thread sends, 1 callers too, 2 readers too, 3 only the reader.
pub static SEND: LazyLock<usize> = LazyLock::new(|| var("QW_SEND", 1));
/// In percent of the machine's.
pub static PAUSE: LazyLock<usize> = LazyLock::new(|| var("QW_PAUSE", 100));
