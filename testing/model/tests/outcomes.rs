//! An HTLC has one outcome, and a paid one never fails, unless a rule is dropped.

use quorumwatch_model::{OutcomeRule::*, explore_outcomes};

#[test]
fn an_htlc_has_one_outcome() {
    let outcome = explore_outcomes(None);
    if let Some(violation) = outcome.violation {
        panic!("{violation}");
    }
    println!("{} states", outcome.states);
    assert!(outcome.complete > 0);
}

#[test]
fn every_rule_of_outcomes_is_needed() {
    for rule in [
        PreimageStaysWithItsNode,
        TheCloseDecides,
        StoreTheClaim,
        LookBeforeFailing,
        AbsentAwaitsCatchUp,
        AbsentTwinCounts,
    ] {
        assert!(explore_outcomes(Some(rule)).violation.is_some(), "nothing goes wrong without {rule:?}");
    }
}
