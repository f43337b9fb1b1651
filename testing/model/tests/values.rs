//! A value is never lost or missed, and is as soon as any one of its rules is dropped.

use quorumwatch_model::{LostValueRule, Property, ValueRule::*, explore_lost_values, explore_values};

#[test]
fn a_value_outlasts_a_lost_disk() {
    let outcome = explore_values(1, None);
    if let Some(violation) = outcome.violation {
        panic!("{violation}");
    }
    assert!(outcome.complete > 0);
}

#[test]
fn every_rule_for_values_is_needed() {
    for rule in [
        PutNeedsTrustedPromise,
        PutObeysPromise,
        ReadNeedsTrustedValue,
        ReadRaisesPromise,
        WriteBack,
        SameVector,
    ] {
        assert!(explore_values(1, Some(rule)).violation.is_some(), "nothing goes wrong without {rule:?}");
    }
}

#[test]
fn a_rejoin_without_the_bytes_hides_no_put_and_passes_over_no_copy() {
    let outcome = explore_lost_values(None);
    println!("{} states", outcome.states);
    if let Some(violation) = outcome.violation {
        panic!("{violation}");
    }
    assert!(outcome.complete > 0);
}

#[test]
fn every_rule_for_lost_values_is_needed() {
    use {LostValueRule::*, Property::*};
    for (rule, expected) in
        [(TakesStamp, SavedNeverLost), (AsksAllFour, SoundCopyIsTaken), (FailureIsNoAnswer, SoundCopyIsTaken)]
    {
        let broken = explore_lost_values(Some(rule)).violation.map(|violation| violation.property);
        assert_eq!(broken, Some(expected), "without {rule:?}");
    }
}
