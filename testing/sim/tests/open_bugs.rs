//! The rules that an open bug breaks. The simulator counts those breaches under the bug's name, and fails on all others.

use open_bug::{expect_failure, expect_race};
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

#[test]
fn a_reboot_during_the_way_back_forgets_no_store_that_has_returned() {
    let violation = quorumwatch_sim::restore(460_197_456, false).violation;
    expect_race("reboot-forgets-returned-stores", || assert_eq!(violation, None));
}
