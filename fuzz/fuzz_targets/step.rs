//! Any bytes, read as a step in the gateway's protobuf.

#![no_main]

use channel::Step;
use gateway::{Proto, pb};
use prost::Message;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    if let Ok(message) = pb::Step::decode(data)
        && let Ok(step) = Step::from_proto(message)
    {
        let written: pb::Step = step.to_proto();
        assert!(Step::from_proto(written).is_ok_and(|again| again == step));
    }
});
