//! Flushing log and witness side by side loses no answer and exposes no sound store, unless a rule is dropped.

use clap::ValueEnum;
use quorumwatch_model::{FlushRule, Property, explore_flushes};

#[test]
fn a_whole_store_holds_every_answer_and_a_sound_one_is_whole() {
    let outcome = explore_flushes(None);
    println!("{} states", outcome.states);
    if let Some(violation) = outcome.violation {
        panic!("{violation}");
    }
    assert!(outcome.complete > 0, "no backup was made whole by the copy");
}

#[test]
fn every_rule_of_flushing_side_by_side_is_needed() {
    use FlushRule::*;
    for rule in FlushRule::value_variants() {
        let expected = match rule {
            HoldCopy | OneFrameAhead | CopyMayComeLate | ConfirmAfterLog => Property::RealDisksResume,
            AwaitLog | AwaitWitness | CopyMustFollow | KeepLaterFrames => Property::SavedNeverLost,
        };
        let violation = explore_flushes(Some(*rule)).violation;
        assert_eq!(violation.map(|violation| violation.property), Some(expected), "without {rule:?}");
    }
}
