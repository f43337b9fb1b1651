//! A writer that is shut out stays out, no other node's is disturbed, and each rule for that is needed.

use quorumwatch_model::{NodeRule::*, ShutOut::*, explore_nodes};

fn search(restarts: u8) {
    for by in [Takeover, Removal] {
        let outcome = explore_nodes(by, restarts, None);
        if let Some(violation) = outcome.violation {
            panic!("{by:?}: {violation}");
        }
        println!("{by:?}: {} states", outcome.states);
        assert!(outcome.complete > 0);
    }
}

#[test]
fn a_takeover_and_a_removal_outlast_a_lost_disk_and_touch_no_other_node() {
    search(1);
}

#[test]
#[ignore = "takes some minutes"]
fn they_outlast_two_lost_disks() {
    search(2);
}

#[test]
fn every_rule_for_nodes_is_needed() {
    for (rule, by, restarts) in [
        (OwnEpochs, Takeover, 0),
        (LookReportsOwner, Takeover, 0),
        (OnlyOwnerVetoes, Takeover, 0),
        (PagesCarryVetoes, Takeover, 1),
        (PagesCarryPromises, Takeover, 1),
        (OrderChecksRemoval, Removal, 0),
        (OnlyTrustedConfirm, Removal, 1),
        (OneVectorConfirms, Removal, 1),
    ] {
        let outcome = explore_nodes(by, restarts, Some(rule));
        assert!(outcome.violation.is_some(), "nothing goes wrong without {rule:?}");
    }
}
