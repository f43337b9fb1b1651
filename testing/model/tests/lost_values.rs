//! A put that cannot be read is never taken for one that was not saved, unless a rule is dropped.

use clap::ValueEnum;
use quorumwatch_model::{LostValueRule, explore_lost_values};

#[test]
fn no_read_misses_a_saved_put_whatever_becomes_of_its_bytes() {
    let outcome = explore_lost_values(None);
    println!("{} states", outcome.states);
    if let Some(violation) = outcome.violation {
        panic!("{violation}");
    }
    assert!(outcome.complete > 0);
}

#[test]
fn every_rule_for_unreadable_values_is_needed() {
    for rule in LostValueRule::value_variants() {
        assert!(explore_lost_values(Some(*rule)).violation.is_some(), "nothing goes wrong without {rule:?}");
    }
}
