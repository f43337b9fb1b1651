//! No successor revokes a commitment that was signed on a flag, unless a rule is dropped.

use quorumwatch_model::{FlagRule::*, explore_flags};

#[test]
fn no_successor_revokes_what_was_signed_on_a_flag() {
    let outcome = explore_flags(None);
    if let Some(violation) = outcome.violation {
        panic!("{violation}");
    }
    assert!(outcome.complete > 0);
}

#[test]
fn every_rule_of_a_flag_is_needed() {
    for rule in [AwaitThree, FencePuts, ListThree, HeedFlag, StopLastRelease] {
        assert!(explore_flags(Some(rule)).violation.is_some(), "nothing goes wrong without {rule:?}");
    }
}
