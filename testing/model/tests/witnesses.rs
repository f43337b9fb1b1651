//! No number of restored stores has a revoked state signed or disowns the real disks, unless a rule is dropped.

use clap::ValueEnum;
use quorumwatch_model::{Property, WitnessRule, explore_witnesses};

#[test]
fn nothing_revoked_is_signed_and_the_real_disks_always_resume() {
    for trusts_after_reboot in [false, true] {
        let outcome = explore_witnesses(trusts_after_reboot, None);
        println!("{} states", outcome.states);
        if let Some(violation) = outcome.violation {
            panic!("{violation}");
        }
        assert!(outcome.complete > 0);
    }
}

#[test]
fn every_rule_of_the_durable_witness_is_needed() {
    use WitnessRule::*;
    for rule in WitnessRule::value_variants() {
        let expected = match rule {
            LogFirst | LostStoreWritesNoWitness | AttestLifts => Property::RealDisksResume,
            _ => Property::NeverRevoked,
        };
        let violation = explore_witnesses(*rule == NoImages, Some(*rule)).violation;
        assert_eq!(violation.map(|violation| violation.property), Some(expected), "without {rule:?}");
    }
}
