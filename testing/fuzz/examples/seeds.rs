//! Writes the first inputs for each target into `corpus/`.

use std::{fs, path::Path};

use quorum::Change;
use quorumwatch_fuzz::recording::{Heard, RECORDINGS};
use wire::{MAX_FRAME_BYTES, encode_frame};

fn save(target: &str, bytes: &[u8]) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    fs::create_dir_all(&folder).unwrap();
    fs::write(folder.join(channel::Digest::of(&bytes).0.map(|byte| format!("{byte:02x}")).concat()), bytes)
        .unwrap();
}

fn main() {
    for (first, recording) in (254..=255).zip(&*RECORDINGS) {
        for heard in recording.heard.chunks(1).chain(recording.heard.chunks(8)).chain([&recording.heard[..]])
        {
            let mut stream = vec![first];
            heard.iter().for_each(|heard| encode_frame(&mut stream, 0, heard, MAX_FRAME_BYTES).unwrap());
            save("message", &stream);
        }

        let copy = |heard| borsh::from_slice::<Heard>(&borsh::to_vec(heard).unwrap()).unwrap();
        let changes: Vec<Change> = recording.play(recording.heard.iter().map(copy)).1;
        let mut log = borsh::to_vec(&(first, vec![(1u8, 100u16, Some([1u8; 8]), (0u8, 0u16))])).unwrap();
        (0u8..).zip(changes).for_each(|change| borsh::to_writer(&mut log, &change).unwrap());
        save("log", &log);
    }
    save("trace", include_bytes!("../../trace/tests/every-op.jsonl"));
}
