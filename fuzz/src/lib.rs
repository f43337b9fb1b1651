//! What the targets share with the ordinary suite's seeded mutation tests.

#[allow(dead_code)]
#[path = "../../crates/quorum/tests/protocol/bench.rs"]
mod bench;
#[path = "../../crates/quorum/tests/protocol/recording.rs"]
pub mod recording;
