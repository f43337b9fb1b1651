//! Every property holds at small bounds, and fails as soon as any one rule is dropped.

use clap::ValueEnum;
use quorumwatch_model::{Bounds, Focus, Property, Rule, Rules, explore};

#[test]
fn every_property_holds_in_every_focus() {
    for focus in Focus::value_variants() {
        let outcome = explore(&focus.small(), Rules::default());
        if let Some(violation) = outcome.violation {
            panic!("{focus:?}: {violation}");
        }
        assert!(outcome.complete > 0, "{focus:?} never finishes its work");
    }
}

#[test]
fn a_writer_may_retry_beside_looks() {
    let bounds = Bounds { invalid: 1, ..Rule::KeepUntilSaved.needed_within() };
    let outcome = explore(&bounds, Rules::default());
    assert!(outcome.violation.is_none() && outcome.complete > 0);
}

#[test]
fn every_rule_is_needed_and_every_property_can_fail() {
    let mut broken: Vec<Property> = Vec::new();
    for rule in Rule::value_variants() {
        let outcome = explore(&rule.needed_within(), Rules { without: Some(*rule) });
        let violation = outcome.violation.unwrap_or_else(|| panic!("nothing goes wrong without {rule:?}"));
        assert!(violation.steps.iter().all(|step| !step.is_empty()), "{violation}");
        broken.push(violation.property);
    }
    broken.sort();
    broken.dedup();
    use Property::*;
    assert_eq!(
        broken,
        [
            NeverRevoked,
            OneFrozenState,
            NoUncheckedSecret,
            NoInvalidFreeze,
            NamedStateIsFound,
            OneUpdatePerSeq,
            SavedNeverLost,
            ReadStaysTrue
        ]
    );
}
