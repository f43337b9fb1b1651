//! A byte stream, cut into frames, decoded and fed to a replica. The first byte picks how the replica
//! starts, and the size of the pieces in which the stream arrives.

#![no_main]

use quorumwatch_fuzz::recording::{Heard, RECORDINGS};
use wire::{Deframer, MAX_REQUEST_BYTES};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Some((&first, stream)) = data.split_first() else { return };
    let (mut deframer, mut heard) = (Deframer::new(MAX_REQUEST_BYTES), Vec::new());
    for piece in stream.chunks(usize::from(first) + 1) {
        deframer.extend(piece);
        while let Some((_, frame)) = deframer.next_frame::<Heard>() {
            heard.extend(frame);
        }
    }
    RECORDINGS[usize::from(first % 2)].play(heard);
});
