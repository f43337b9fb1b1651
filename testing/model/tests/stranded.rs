//! A node that recovers without its cluster has no commitment both signed and revoked, unless a rule is dropped.

use quorumwatch_model::{StrandedRule::*, explore_stranded};

#[test]
fn no_commitment_is_both_signed_and_revoked() {
    let outcome = explore_stranded(None);
    if let Some(violation) = outcome.violation {
        panic!("{violation}");
    }
    assert!(outcome.complete > 0);
}

#[test]
fn every_rule_of_a_stranded_node_is_needed() {
    for rule in [
        SignNothing,
        RevokeNothing,
        OrderNoClose,
        FolderKeepsTheOrder,
        DatabaseKeepsTheOrder,
        LeaveWithNoChannel,
    ] {
        assert!(explore_stranded(Some(rule)).violation.is_some(), "nothing goes wrong without {rule:?}");
    }
}
