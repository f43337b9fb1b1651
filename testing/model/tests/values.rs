//! A value is never lost or missed, and is as soon as any one of its rules is dropped.

use quorumwatch_model::{ValueRule::*, explore_values};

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
