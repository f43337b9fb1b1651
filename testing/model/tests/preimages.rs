//! A saved preimage stays on three replicas while they catch up, and does not as soon as any one rule is dropped.

use quorumwatch_model::{PreimageRule::*, explore_preimages};

#[test]
fn catching_up_drops_no_saved_preimage() {
    let outcome = explore_preimages(None);
    if let Some(violation) = outcome.violation {
        panic!("{violation}");
    }
    println!("{} states", outcome.states);
    assert!(outcome.complete > 0);
}

#[test]
fn every_rule_for_preimages_is_needed() {
    for rule in [AskAgainIfBehind, FullReplicaMarks, MarkOutlastsTheStateBefore, MarkOutlastsMerges] {
        assert!(explore_preimages(Some(rule)).violation.is_some(), "nothing goes wrong without {rule:?}");
    }
}
