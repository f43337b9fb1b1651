//! The rules that an open bug breaks. The simulator counts those breaches under the bug's name, and fails on all others.

use open_bug::expect_failure;
use quorumwatch_sim::{Outcome, besiege};

/// Any change to the replicas changes what each seed does, so a common bug is searched for.
/// A rare one has a directed test in the claims crate.
const SIEGES: u64 = 4_000;

fn first_to_show(
    bug: &'static str,
    play: fn(u64, bool) -> Outcome,
    seeds: impl IntoIterator<Item = u64>,
) -> Option<u64> {
    seeds.into_iter().find(|seed| play(*seed, false).coverage.contains_key(&("bug", bug)))
}

#[test]
fn a_rival_that_only_the_miner_sees_makes_no_claim_late() {
    let seed = first_to_show("unseen-rival-delays-claim", besiege, 0..SIEGES);
    expect_failure("unseen-rival-delays-claim", || assert_eq!(seed, None));
}
