//! A data folder written by format version 1, which every later build must read.
//!
//! If this fails, an encoding has changed, which takes a new version and code that reads the old.

use std::{path::Path, sync::Arc};

use borsh::BorshDeserialize;
use channel::{ChannelName, Preimage};
use quorum::{Ballot, Birth, Change, Choice, Condition, Fact, Intent, Seal, Write};
use quorumwatch_store::open;

use crate::{
    files::{Folders, copy_folder},
    model::Model,
    traffic,
};

/// Every kind of change, on channels from `first` on.
fn changes(model: &mut Model, first: u64) -> Vec<Write> {
    let [open, frozen, pruned] = [first, first + 1, first + 2].map(ChannelName::of_first_node);
    let mut writes = vec![model.apply(traffic::meta(first as u32, true))];
    writes.extend((0..27).flat_map(|n| model.update(first + n % 3)));
    let ballot = Ballot { counter: 3, random: 4 };
    let state = model.image.channels[&frozen].saved.clone();
    let choice = Some(Choice { ballot, state: state.into(), certificate: None });
    let certificate = BorshDeserialize::deserialize(&mut &(0..=255).collect::<Vec<u8>>()[..]).unwrap();
    let record = Arc::clone(&model.image.channels[&frozen]);
    let changes = [
        traffic::accept(&model.image, open),
        Change::Judge { channel: open, valid: true },
        traffic::fact(&model.image, open),
        Change::Facts { channel: open, facts: vec![Fact::Preimage(Preimage([5; 32]))] },
        Change::Seal { channel: frozen, seal: Seal { ballot, intent: Intent::cooperative(6), choice } },
        Change::Certify { channel: frozen, certificate },
        Change::Merge { record, history: Vec::new() },
    ];
    writes.extend(changes.map(|change| model.apply(change)));
    writes.push(model.prune(pruned.id.0));
    writes
}

#[test]
fn version_1_still_reads() {
    let golden = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden/v1");
    let mut model = Model::default();
    // The first are in the checkpoint, and the rest in the log.
    changes(&mut model, 10);
    // That release kept no shares, ended offers or count of HTLCs, so only those that the log replays are counted.
    for id in (10..13).map(ChannelName::of_first_node) {
        let record = Arc::make_mut(model.image.channels.slot(id));
        (record.past_htlcs, record.past_rows, record.shares) = Default::default();
        record.facts.retain(|fact| !matches!(fact, Fact::EndedOffer(_)));
    }
    changes(&mut model, 20);
    model.image.meta.birth = Some(Birth::FIRST_RELEASE);

    let folders = Folders::new();
    copy_folder(&golden, &folders.config.data);
    let opened = open(&folders.config).unwrap();
    assert_eq!((opened.condition, opened.damage), (Condition::Unwitnessed, None));
    assert!(opened.image == model.image, "the golden files decode to another image");
    model.assert_history(&opened.store.history());
}
