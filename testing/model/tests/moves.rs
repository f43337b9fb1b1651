//! No move loses a saved update, and no map takes a cell's majority away.

use clap::ValueEnum;
use quorumwatch_model::{MoveRule, MoveScene, Property, explore_moves};

#[test]
fn every_property_holds_in_every_scene() {
    for scene in MoveScene::value_variants() {
        let outcome = explore_moves(*scene, None);
        println!("{scene:?}: {} states", outcome.states);
        if let Some(violation) = outcome.violation {
            panic!("{scene:?}: {violation}");
        }
        assert!(outcome.complete > 0);
    }
}

#[test]
fn every_rule_for_moves_is_needed() {
    use {MoveRule::*, MoveScene::*, Property::*};
    for rule in MoveRule::value_variants() {
        let (scene, expected) = match rule {
            Fenced | OnlyAcceptedSpreads | OneAddress | SilentOrDraining | OperatorAdmits => {
                (Rivals, HolderKeepsSlot)
            }
            SmallSteps => (Rivals, CanMoveAgain),
            ThreeVotes | OneVote | FourReady | DrainKeepsServing | MapStopsNothing => {
                (ThreeAtOnce, DrainCostsOne)
            }
            VoteOutlastsNews | IncumbentCounts => (ThreeAtOnce, ThreeTrustedReturn),
            NoWeaker => (Ailing, RealDisksResume),
            Stored => (Faults, HolderKeepsSlot),
            PlacerWaits | NotForAZone | OneSlotAtATime => (Faults, RealDisksResume),
            StartsEmpty | CopyCountsAsLost | OldStoreKept | OperatorReplaces | OperatorAttests => {
                (Faults, SavedNeverLost)
            }
        };
        let violation = explore_moves(scene, Some(*rule)).violation;
        violation.iter().for_each(|violation| println!("Without {rule:?}, {violation}"));
        assert_eq!(violation.map(|violation| violation.property), Some(expected), "without {rule:?}");
    }
}
