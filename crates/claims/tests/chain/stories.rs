//! What a replica tells its log about a close, checked against the chain.

use channel::{ChannelName, Direction::Offered};
use quorumwatch_claims::{Confirmed, Milestone};

use crate::cheats::revoked;
use crate::world::{World, without_anchors};

fn story(world: &World, replica: usize, id: ChannelName) -> impl Iterator<Item = &Milestone> {
    let told = world.machines[replica].milestones.iter();
    told.filter(move |(channel, _)| *channel == id).map(|(_, milestone)| milestone)
}

fn outline(world: &World, replica: usize, id: ChannelName) -> Vec<String> {
    let line = |milestone: &Milestone| match milestone {
        Milestone::Frozen { holder_number, .. } => format!("frozen at {}", holder_number.unwrap()),
        Milestone::FundingSpent { by, number, .. } => format!("{by:?} {}", number.unwrap()),
        Milestone::Confirmed(confirmed) => confirmed.kind.to_owned(),
        Milestone::Undone(_) => "undone".to_owned(),
        Milestone::Resolved { .. } => "resolved".to_owned(),
    };
    story(world, replica, id).map(line).collect()
}

#[test]
fn every_replica_tells_a_cheat_once_and_its_sums_match_the_chain() {
    let mut world = World::new();
    let id = revoked(&mut world, 6);
    let cheat = world.publish(id, 1).tx;
    world.mine(2);
    world.leap(98);
    world.mine(2);
    let (fees, _) = world.fees_and_anchors();
    for replica in 0..5 {
        let mut told = outline(&world, replica, id);
        told[..2].sort();
        assert_eq!(told, ["Revoked 1", "frozen at 3", "penalty", "penalty", "resolved"]);
        let Some(&Milestone::Resolved { swept_sat, fees_sat, .. }) = story(&world, replica, id).last() else {
            unreachable!()
        };
        assert_eq!((swept_sat, fees_sat), (without_anchors(&cheat) - fees, Some(fees)));
    }
}

#[test]
fn a_forced_close_tells_its_commitment_its_anchor_and_its_sweep() {
    let mut world = World::new();
    let id = world.open();
    world.set_fees(50, 10);
    world.close(&[id], 6);
    world.wait(500);
    world.mine(1);
    world.leap(142);
    world.mine(2);
    assert_eq!(outline(&world, 0, id), ["frozen at 0", "Holder 0", "commitment", "anchor", "sweep"]);
    let fees = story(&world, 0, id).skip(3).map(|milestone| match milestone {
        Milestone::Confirmed(Confirmed { fee_sat, .. }) => fee_sat.unwrap(),
        _ => unreachable!(),
    });
    assert_eq!(fees.sum::<u64>(), world.fees_and_anchors().0);
}

#[test]
fn htlc_claims_are_told_on_either_sides_commitment() {
    for ours in [true, false] {
        let mut world = World::new();
        let id = world.open();
        world.update(id, 6, 40);
        world.fulfil(id);
        if ours {
            world.close(&[id], 6)
        } else {
            drop(world.publish(id, 1))
        }
        world.wait(500);
        world.mine(50);
        let told = outline(&world, 0, id);
        assert!(
            ["htlc_success", "htlc_timeout"].iter().all(|kind| told.contains(&kind.to_string())),
            "{told:?}"
        );
    }
}

#[test]
fn the_change_of_an_earlier_claim_is_not_told_as_claimed() {
    let mut world = World::with_wallet(&[700_000]);
    let id = world.open();
    world.carry(id, &[world.htlc(Offered, 0, 50_000, 3), world.htlc(Offered, 1, 50_000, 6)]).unwrap();
    world.close(&[id], 6);
    world.wait(500);
    world.mine(9);
    let claimed = story(&world, 0, id).filter_map(|milestone| match milestone {
        Milestone::Confirmed(Confirmed { kind: "htlc_timeout", claimed_sat, .. }) => Some(*claimed_sat),
        _ => None,
    });
    assert_eq!(Vec::from_iter(claimed), [50_000; 2]);
}

#[test]
fn what_a_reorg_undid_is_taken_back_and_told_again() {
    let mut world = World::new();
    let id = revoked(&mut world, 6);
    world.publish(id, 1);
    world.mine(3);
    world.chain.reorg(3).unwrap();
    world.wait(3000);
    world.mine(2);
    let told = outline(&world, 0, id);
    assert_eq!(told[4..], ["undone", "undone", "undone", "Revoked 1", "penalty", "penalty"]);
}
