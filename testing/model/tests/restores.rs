//! Nothing revoked can be signed once the newer stores are back, unless a rule is dropped.

use quorumwatch_model::{RestoreRule::*, explore_restores};

#[test]
fn neither_history_s_revoked_commitments_can_be_signed() {
    let outcome = explore_restores(1, None);
    if let Some(violation) = outcome.violation {
        panic!("{violation}");
    }
    assert!(outcome.complete > 0);
}

#[test]
fn every_rule_for_restores_is_needed() {
    for rule in [
        RefuseUpdatesWhileBehind,
        NoteProgress,
        DigestInSummary,
        MarkForks,
        ThreeStoresReturn,
        ThreeReplicasRecover,
    ] {
        assert!(explore_restores(1, Some(rule)).violation.is_some(), "nothing goes wrong without {rule:?}");
    }
}
