//! Writes the first inputs for each target into `corpus/`.

use std::{fs, path::Path};

use base64::{Engine, prelude::BASE64_STANDARD};
use bitcoin::hex::FromHex;
use borsh::BorshDeserialize;
use channel::Step;
use gateway::{Proto, pb};
use prost::Message;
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
        let (image, changes): (_, Vec<Change>) = recording.play(recording.heard.iter().map(copy));
        save("record", &borsh::to_vec(&image.meta).unwrap());
        image.channels.values().for_each(|record| save("record", &borsh::to_vec(record).unwrap()));
        let mut log = borsh::to_vec(&(first, vec![(1u8, 100u16, Some([1u8; 8]), (0u8, 0u16))])).unwrap();
        (0u8..).zip(changes).for_each(|change| borsh::to_writer(&mut log, &change).unwrap());
        save("log", &log);
    }
    save("trace", include_bytes!("../../testing/trace/tests/every-op.jsonl"));
    for line in include_str!("../../crates/cln/tests/recording.txt").lines() {
        save("cln", &Vec::from_hex(line.rsplit(' ').next().unwrap()).unwrap());
    }

    let zeros = &mut std::io::repeat(0);
    let (params, ours, theirs) = BorshDeserialize::deserialize_reader(zeros).unwrap();
    let step = Step { open: Some(params), holder: Some(ours), counterparty: Some(theirs), ..Step::default() };
    save("step", &Proto::<pb::Step>::to_proto(&step).encode_to_vec());
    let params = BASE64_STANDARD.encode(borsh::to_vec(&step.open.unwrap()).unwrap());
    let (birth, id) = (quorum::Birth([1; 16]), channel::ChannelId(1));
    let backup = format!("quorumwatch-backup 1 00 {birth} node\nchannel {id} {params}\npeer {id} a@b:1\n");
    save("backup", backup.as_bytes());

    let layout = include_str!("../../crates/quorumwatch/src/commands/pool/layout.toml")
        .replace("YOUR ADDRESS", "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4");
    let cell =
        r#"cell = [{ name = "x", number = 0, first = ["a0", "a1", "b0", "b1", "c0"], hosts = ["a0"] }]"#;
    let lines = layout.lines().filter(|line| !line.starts_with('#'));
    save("config", Vec::from_iter([cell].into_iter().chain(lines)).join("\n").as_bytes());
    save("config", include_bytes!("../../crates/wire/tests/cluster.toml"));
    save("config", format!("replica0 1 host:1 {}\n", "00".repeat(32)).as_bytes());
}
