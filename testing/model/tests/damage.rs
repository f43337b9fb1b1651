//! Bad blocks lose no saved update, and stop the cluster only where three stores have lost the same record.

use clap::ValueEnum;
use quorumwatch_model::{DamageRule, Property, explore_damage};

#[test]
fn nothing_saved_is_lost_and_the_cluster_resumes() {
    let outcome = explore_damage(None);
    println!("{} states", outcome.states);
    if let Some(violation) = outcome.violation {
        panic!("{violation}");
    }
    assert!(outcome.complete > 0);
}

#[test]
fn every_rule_for_damaged_stores_is_needed() {
    for rule in DamageRule::value_variants() {
        let expected = match rule {
            DamageRule::WholeElsewhere => Property::RealDisksResume,
            _ => Property::SavedNeverLost,
        };
        let broken = explore_damage(Some(*rule)).violation.map(|violation| violation.property);
        assert_eq!(broken, Some(expected), "without {rule:?}");
    }
}
