//! The rules that an open bug breaks. The simulator counts those breaches under the bug's name, and fails on all others.

use open_bug::{expect_failure, expect_race};
use quorumwatch_sim::{Outcome, besiege, run};

/// Any change to the replicas changes what each seed does, so a common bug is searched for.
/// A rare one is marked as a race, and the simulator's summary tells when a run has met it again.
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
fn seeds_that_once_missed_a_deadline_or_overpaid_break_no_rule() {
    let seeds = [21_251_711, 21_863_917, 21_949_245, 24_002_099].map(|seed| run(seed, false));
    let sieges = [23_033_215, 23_080_841, 310_024_573, 310_029_410].map(|seed| besiege(seed, false));
    let violations = Vec::from_iter(seeds.into_iter().chain(sieges).filter_map(|outcome| outcome.violation));
    expect_race("rare-seeds-miss-deadlines", || assert!(violations.is_empty(), "{violations:?}"));
}
