//! No forward is signed once its payer has been refunded, unless a rule is dropped.

use quorumwatch_model::{OfferRule::*, explore_stale_offers};

#[test]
fn no_offer_is_signed_after_its_refund() {
    let outcome = explore_stale_offers(None);
    if let Some(violation) = outcome.violation {
        panic!("{violation}");
    }
    assert!(outcome.complete > 0);
}

#[test]
fn every_rule_of_withholding_is_needed() {
    for rule in [
        JudgeTheAnswer,
        JudgeTheRecall,
        LookAtFrozenState,
        AwaitPongs,
        ReplicasTipAges,
        NodesTipIsDated,
        HeardTipAges,
        NoTipIsStale,
        KeepAMargin,
    ] {
        assert!(explore_stale_offers(Some(rule)).violation.is_some(), "nothing goes wrong without {rule:?}");
    }
}
