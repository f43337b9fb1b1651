use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{bench::A, recording::RECORDINGS};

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
