//! What an LDK node may do before a commit of its store is saved.

use quorumwatch_model::{
    CommitRule::{self, *},
    Outcome,
    RevocationRule::*,
    explore_commits, explore_revocations,
};

const TO_TRAVEL_TOGETHER: [CommitRule; 6] = [
    OneFlush,
    CopyCarriesCommit,
    FreezeSavesCommit,
    StandbySavesCommit,
    ChannelsBeforeStore,
    StandbyAwaitsFreeze,
];

fn assert_safe(outcome: Outcome) {
    if let Some(violation) = outcome.violation {
        panic!("{violation}");
    }
    println!("{} states", outcome.states);
    assert!(outcome.complete > 0);
}

fn assert_unsafe(outcome: Outcome, without: impl std::fmt::Debug) {
    let violation = outcome.violation.unwrap_or_else(|| panic!("nothing goes wrong without {without:?}"));
    println!("Without {without:?}, {violation}");
}

#[test]
fn a_step_that_follows_its_commit_never_outlives_it() {
    assert_safe(explore_commits(&[StepFollowsCommit]));
    assert_unsafe(explore_commits(&[OneFlush]), StepFollowsCommit);
}

#[test]
fn a_step_that_travelled_with_its_commit_would_need_six_rules() {
    assert_safe(explore_commits(&TO_TRAVEL_TOGETHER));
    for rule in TO_TRAVEL_TOGETHER {
        let others = Vec::from_iter(TO_TRAVEL_TOGETHER.into_iter().filter(|other| *other != rule));
        assert_unsafe(explore_commits(&others), rule);
    }
}

#[test]
fn a_revocation_that_the_cluster_has_saved_needs_no_commit_of_its_own() {
    assert_safe(explore_revocations(None));
    for rule in [AwaitFact, FactIsSaved, OnlyGuarded, OnlyAlone, StaysStaged, SentBeforeSecondCommit] {
        assert_unsafe(explore_revocations(Some(rule)), rule);
    }
}
