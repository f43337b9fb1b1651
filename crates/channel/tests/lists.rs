//! The quick comparison of two lists of HTLCs gives what a plain one does.

use quorumwatch_channel::{Direction, Htlc, PaymentHash, added};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

/// From so few that twins are common.
fn htlc(random: &mut ChaCha8Rng) -> Htlc {
    let payment_hash = PaymentHash([random.random_range(0..12); 32]);
    Htlc {
        direction: Direction::Offered,
        amount_msat: random.random_range(0..2),
        payment_hash,
        cltv_expiry: 0,
    }
}

#[test]
fn it_finds_each_added_htlc_and_twin_in_any_order() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    for _ in 0..5000 {
        let before = Vec::from_iter((0..random.random_range(0..30)).map(|_| htlc(&mut random)));
        let (mut after, kept) = (before.clone(), random.random());
        after.retain(|_| random.random_bool(kept));
        for _ in 0..random.random_range(0..4) {
            after.insert(random.random_range(0..=after.len()), htlc(&mut random));
        }
        if random.random_bool(0.2) {
            after.shuffle(&mut random);
        }
        let new = added(&before, &after);
        for one in after.iter().chain(&new) {
            let count = |list: &[Htlc]| list.iter().filter(|other| *other == one).count();
            assert_eq!(count(&new), count(&after).saturating_sub(count(&before)));
        }
    }
}
