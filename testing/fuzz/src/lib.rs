//! What the targets share with the ordinary suite's seeded mutation tests.

#[allow(dead_code)]
#[path = "../../../crates/consensus/tests/protocol/bench.rs"]
mod bench;
#[allow(dead_code)]
#[path = "../../../crates/consensus/tests/protocol/bucket.rs"]
mod bucket;
#[path = "../../../crates/consensus/tests/protocol/recording.rs"]
pub mod recording;
