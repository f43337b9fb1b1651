//! One real disk that ousts its image keeps a revoked state unsigned, and no other stops a close, unless a rule is dropped.

use quorumwatch_model::{OrphanRule::*, explore_orphans};

#[test]
fn an_orphaned_share_stops_just_the_closes_that_may_be_revoked() {
    let outcome = explore_orphans(None);
    if let Some(violation) = outcome.violation {
        panic!("{violation}");
    }
    assert!(outcome.complete > 0);
}

#[test]
fn every_rule_for_orphans_is_needed() {
    for rule in [DoubtBelowThree, OnlyAfterImage, OnlyIfForgotten, OnlyBesideTwoNewLives] {
        assert!(explore_orphans(Some(rule)).violation.is_some(), "nothing goes wrong without {rule:?}");
    }
}
