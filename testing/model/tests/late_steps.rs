//! A step that the node was told is not saved stays so, and does not as soon as any one rule is dropped.

use quorumwatch_model::{
    Outcome, Property::*, ShareRule::*, TailRule::*, TicketRule::*, explore_lone_tails, explore_shares,
    explore_tickets,
};

#[test]
fn no_late_copy_and_no_old_disk_makes_a_read_untrue() {
    for Outcome { violation, complete, states, .. } in
        [explore_tickets(None), explore_lone_tails(None), explore_shares(None)]
    {
        if let Some(violation) = violation {
            panic!("{violation}");
        }
        println!("{states} states");
        assert!(complete > 0);
    }
}

#[test]
fn every_rule_for_tickets_is_needed() {
    for rule in [ReadVoidsTickets, StepVoidsTickets, RestartVoidsTickets, ResendOnlyWhileAwaited] {
        assert!(explore_tickets(Some(rule)).violation.is_some(), "nothing goes wrong without {rule:?}");
    }
}

#[test]
fn dropping_fewer_tails_makes_a_read_untrue_and_dropping_more_freezes_a_revoked_state() {
    for (rule, property) in [
        (DropLoneTail, ReadStaysTrue),
        (TakeNoDoubtedTail, ReadStaysTrue),
        (CutOffKeepsDoubt, ReadStaysTrue),
        (TellOfLostTail, ReadStaysTrue),
        (DropBeforeComparison, ReadStaysTrue),
        (DropOnlyBesideTrusted, NeverRevoked),
        (DropOnlyWhatAllLack, NeverRevoked),
    ] {
        let broken = explore_lone_tails(Some(rule)).violation.map(|violation| violation.property);
        assert_eq!(broken, Some(property), "without {rule:?}");
    }
}

#[test]
fn keeping_fewer_shares_signs_a_revoked_state_and_counting_more_makes_a_read_untrue() {
    for (rule, property) in [
        (KeepAtRejoin, NeverRevoked),
        (KeepWhenOutranked, NeverRevoked),
        (CountRepeats, NeverRevoked),
        (KeepEarlierAttempts, NeverRevoked),
        (CopyIsNoShare, ReadStaysTrue),
        (OneAttempt, ReadStaysTrue),
        (NeedThree, ReadStaysTrue),
    ] {
        let broken = explore_shares(Some(rule)).violation.map(|violation| violation.property);
        assert_eq!(broken, Some(property), "without {rule:?}");
    }
}
