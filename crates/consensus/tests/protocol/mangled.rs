use std::sync::Arc;

use quorum::{Answer, Body, Change};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    bench::A,
    recording::{Heard, RECORDINGS},
};

fn mangle(bytes: &mut [u8], rng: &mut ChaCha8Rng) {
    let at = rng.random_range(0..bytes.len());
    match rng.random_range(0..3) {
        0 => bytes[at] ^= 1 << rng.random_range(0..8),
        1 => bytes[at] = rng.random_range(0..24),
        _ => bytes[at..].iter_mut().take(8).for_each(|byte| *byte = 0xff),
    }
}

#[test]
fn mangled_messages_cause_no_panic_and_no_log_that_replays_differently() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for recording in &*RECORDINGS {
        let mut play = |share_mangled| {
            recording.play(recording.heard.iter().filter_map(|heard| {
                let mut bytes = borsh::to_vec(heard).unwrap();
                if rng.random_bool(share_mangled) {
                    mangle(&mut bytes, &mut rng);
                }
                borsh::from_slice(&bytes).ok()
            }))
        };
        assert!(play(0.0).0.channels[&A].frozen().is_some(), "unchanged, the recording plays to its end");
        (0..500).for_each(|_| drop(play(0.05)));
    }
}

#[test]
fn a_copy_whose_tail_does_not_follow_its_saved_state_is_never_logged() {
    let mut garbled = 0;
    for recording in &*RECORDINGS {
        let (_, log) = recording.play(recording.heard.iter().map(|heard| {
            let mut heard: Heard = borsh::from_slice(&borsh::to_vec(heard).unwrap()).unwrap();
            let copies = match &mut heard.message.body {
                Body::Answer(Answer::Record { copy, .. }) => copy.as_mut_slice(),
                Body::Answer(Answer::Copies { copies, .. }) => copies,
                _ => &mut [],
            };
            for tail in copies.iter_mut().filter_map(|copy| Arc::make_mut(&mut copy.record).tail.as_mut()) {
                Arc::make_mut(&mut Arc::make_mut(tail).state).seq = 0;
                garbled += 1;
            }
            heard
        }));
        for change in log {
            assert!(!matches!(change, Change::Merge { record, .. } if record.has_stray_tail()));
        }
    }
    assert!(garbled > 0);
}
