//! A lost store that does without `replace` loses nothing, whatever images its peers are, unless a rule is dropped.

use clap::ValueEnum;
use quorumwatch_model::{RebuildRule, explore_rebuilds};

#[test]
fn no_saved_update_is_lost() {
    let outcome = explore_rebuilds(None);
    println!("{} states", outcome.states);
    if let Some(violation) = outcome.violation {
        panic!("{violation}");
    }
    assert!(outcome.complete > 0);
}

#[test]
fn every_rule_is_needed() {
    for rule in RebuildRule::value_variants() {
        assert!(explore_rebuilds(Some(*rule)).violation.is_some(), "nothing goes wrong without {rule:?}");
    }
}
