//! No image from outside the window is vouched for, and three that are vouched for lose nothing.

use clap::ValueEnum;
use quorumwatch_model::{
    BadVoters, MarkRule, Outcome, Property, ResumptionRule, VoucherRule, explore_marks, explore_resumptions,
    explore_vouchers,
};

const OUTSIDE_THE_WINDOW: BadVoters = BadVoters { most: 3, in_window: false };
const TWO_OF_ANY_KIND: BadVoters = BadVoters { most: 2, in_window: true };

fn holds(outcome: Outcome) {
    println!("{} states", outcome.states);
    if let Some(violation) = outcome.violation {
        panic!("{violation}");
    }
    assert!(outcome.complete > 0);
}

fn broken(outcome: Outcome) -> Option<Property> {
    outcome.violation.map(|violation| violation.property)
}

#[test]
fn no_old_store_is_vouched_for_and_a_plain_blackout_always_passes() {
    holds(explore_marks(false, None));
}

#[test]
fn every_rule_of_a_mark_is_needed() {
    use MarkRule::*;
    for rule in MarkRule::value_variants() {
        let expected = match rule {
            TwoTokens | RepeatPut | OnlyVotesExpose | RejoinCoversVotes => Property::RealDisksResume,
            _ => Property::SavedNeverLost,
        };
        assert_eq!(broken(explore_marks(false, Some(*rule))), Some(expected), "without {rule:?}");
    }
}

#[test]
fn a_mark_that_sets_out_with_each_vote_leaves_a_window_too() {
    assert_eq!(broken(explore_marks(true, Some(MarkRule::Window))), Some(Property::SavedNeverLost));
}

#[test]
fn three_bad_voters_lose_nothing_unless_one_is_from_the_window() {
    holds(explore_vouchers(OUTSIDE_THE_WINDOW, None));
    let any_three = BadVoters { most: 3, in_window: true };
    assert_eq!(broken(explore_vouchers(any_three, None)), Some(Property::SavedNeverLost));
}

#[test]
fn two_bad_voters_of_any_kind_lose_nothing() {
    holds(explore_vouchers(TWO_OF_ANY_KIND, None));
}

#[test]
fn every_rule_of_the_count_is_needed() {
    for rule in VoucherRule::value_variants() {
        let bad = if *rule == VoucherRule::AllFiveAnswer { TWO_OF_ANY_KIND } else { OUTSIDE_THE_WINDOW };
        assert_eq!(
            broken(explore_vouchers(bad, Some(*rule))),
            Some(Property::SavedNeverLost),
            "without {rule:?}"
        );
    }
}

#[test]
fn a_disk_contests_a_resumption_just_if_it_cast_a_vote_that_the_cluster_lacks() {
    holds(explore_resumptions(None));
    for rule in ResumptionRule::value_variants() {
        let is_too_wide = *rule == ResumptionRule::RejoinCoversVotes;
        let expected = if is_too_wide { Property::SoundNeverTrips } else { Property::SavedNeverLost };
        assert_eq!(broken(explore_resumptions(Some(*rule))), Some(expected), "without {rule:?}");
    }
}
