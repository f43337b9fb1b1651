//! No commitment is sent once its node's doubt is saved, unless a rule is dropped.

use quorumwatch_model::{DoubtRule::*, explore_doubts};

#[test]
fn a_saved_doubt_keeps_the_commitment_back() {
    let outcome = explore_doubts(None);
    if let Some(violation) = outcome.violation {
        panic!("{violation}");
    }
    assert!(outcome.complete > 0);
}

#[test]
fn every_rule_of_a_doubt_is_needed() {
    for rule in [TellThree, StoreDoubt, CopyInRejoin, HeedLook, HoldFrozen, OwnChannelsOnly, ThreeLivesLast] {
        assert!(explore_doubts(Some(rule)).violation.is_some(), "nothing goes wrong without {rule:?}");
    }
}
