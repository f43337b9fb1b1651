//! What a replica tells its log about a close, checked against the chain.

use std::sync::Arc;

use channel::{ChannelName, Closing, Direction::Offered};
use quorum::{CloseStatus, Condition, Confirmed, Spender, TransactionKind};
use quorumwatch_claims::Milestone;
use writer::{Operation, Reply};

use crate::budgets::holding;
use crate::cheats::revoked;
use crate::world::{Disk, World, without_anchors};

fn story(world: &World, replica: usize, id: ChannelName) -> impl Iterator<Item = &Milestone> {
    let told = world.machines[replica].milestones.iter();
    told.filter(move |(channel, _)| *channel == id).map(|(_, milestone)| milestone)
}

pub fn outline(world: &World, replica: usize, id: ChannelName) -> Vec<String> {
    let line = |milestone: &Milestone| match milestone {
        Milestone::Frozen { holder_number, .. } => format!("frozen at {}", holder_number.unwrap()),
        Milestone::FundingSpent { by, number, .. } => format!("{by:?} {}", number.unwrap()),
        Milestone::Confirmed(confirmed) => confirmed.kind.name().to_owned(),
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
        assert_eq!((swept_sat, fees_sat), (Some(without_anchors(&cheat) - fees), Some(fees)));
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
    let mut world = World::with_wallet(&[70_000]);
    world.mine(3);
    let id = world.open();
    // The only coin is too small to be split.
    world
        .carry(
            id,
            &[world.htlc(channel::Direction::Received, 0, 50_000, 30), world.htlc(Offered, 1, 50_000, 6)],
        )
        .unwrap();
    world.save_preimages(id, [0]);
    world.close(&[id], 6);
    world.wait(500);
    world.mine(9);
    let close = world.chain.confirmed_spender(world.funding(id)).unwrap();
    let [one, other] =
        [2, 3].map(|vout| world.chain.spender(bitcoin::OutPoint::new(close, vout)).unwrap().transaction);
    let spends = |later: &bitcoin::Transaction, earlier: &bitcoin::Transaction| {
        later.input.iter().any(|input| input.previous_output.txid == earlier.compute_txid())
    };
    assert!(spends(&one, &other) || spends(&other, &one), "no claim is paid from the other's change");
    let claimed = story(&world, 0, id).filter_map(|milestone| match milestone {
        Milestone::Confirmed(Confirmed {
            kind: TransactionKind::HtlcSuccess | TransactionKind::HtlcTimeout,
            claimed_sat,
            ..
        }) => Some(*claimed_sat),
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

fn assert_resolved_with(world: &World, id: ChannelName, swept: u64, fees: u64) {
    for replica in 0..5 {
        let Some(&Milestone::Resolved { swept_sat, fees_sat, .. }) = story(world, replica, id).last() else {
            panic!("replica {replica} has not pruned it")
        };
        assert_eq!((swept_sat, fees_sat), (Some(swept), Some(fees)), "replica {replica}");
    }
}

#[test]
fn the_sums_of_a_cheat_outlast_a_change_of_sweep_address() {
    let mut world = World::new();
    let id = revoked(&mut world, 6);
    let cheat = world.publish(id, 1).tx;
    world.mine(2);
    world.change_sweep_address();
    world.leap(98);
    world.mine(3);
    let (fees, _) = world.fees_and_anchors();
    assert_resolved_with(&world, id, without_anchors(&cheat) - fees, fees);
}

#[test]
fn the_fee_of_an_anchors_child_outlasts_a_restart() {
    let mut world = World::new();
    let id = world.open();
    world.set_fees(50, 10);
    world.close(&[id], 6);
    world.wait(500);
    world.mine(1);
    world.leap(142);
    world.mine(2);
    let confirmed = story(&world, 0, id).filter_map(|milestone| match milestone {
        Milestone::Confirmed(confirmed) => Some((confirmed.swept_sat, confirmed.fee_sat.unwrap())),
        _ => None,
    });
    let [(0, of_commitment), (0, 1..), (swept, _)] = Vec::from_iter(confirmed)[..] else { unreachable!() };
    world.restart_all();
    world.mine(1);
    world.leap(98);
    world.mine(3);
    assert_resolved_with(&world, id, swept, of_commitment + world.fees_and_anchors().0);
}

/// As a read tells it, which must be what the list does.
pub fn shown(world: &mut World, channel: ChannelName) -> CloseStatus<quorum::ConfirmedClose> {
    let Ok(Reply::OnChain(found)) = world.run(Operation::OnChain { channel }) else { panic!("no answer") };
    let Ok(Reply::List(page)) = world.run(Operation::List { from: channel, limit: 1 }) else {
        panic!("no list")
    };
    assert_eq!(page[0].close, found.close.in_brief());
    page[0].close
}

#[test]
fn every_close_with_htlcs_is_shown_alike_after_a_change_of_address_and_by_a_rebuilt_replica() {
    for by in [Spender::Holder, Spender::Counterparty, Spender::Revoked] {
        let mut world = World::new();
        let id = world.open();
        world.update(id, 6, 40);
        world.fulfil(id);
        if by == Spender::Revoked {
            world.update(id, 0, 0);
        }
        if by == Spender::Holder {
            world.close(&[id], 6)
        } else {
            drop(world.publish(id, 1))
        }
        world.wait(500);
        for blocks in [40, if by == Spender::Holder { 144 } else { 1 }] {
            world.mine(3);
            world.leap(blocks);
        }
        world.mine(3);
        let close = *shown(&mut world, id).confirmed().unwrap();
        assert_eq!((close.by, close.swept_sat), (by, world.held_by(world.signer().sweep_script())));
        assert!(close.fees_sat.is_some());

        world.change_sweep_address();
        world.mine(2);
        assert_eq!(shown(&mut world, id), CloseStatus::Confirmed { as_of: world.height(), close });
        let Ok(Reply::OnChain(read)) = world.run(Operation::OnChain { channel: id }) else { unreachable!() };
        world.leap(100);
        world.mine(2);
        assert_eq!(shown(&mut world, id), CloseStatus::Buried(close));

        world.machine(4).disk = Disk::default();
        world.start(4, Condition::Blank);
        world.wait(3000);
        for machine in &world.machines {
            assert_eq!(
                machine.disk.image.channels[&id].story.unpack().as_ref(),
                read.close.confirmed().map(Arc::as_ref)
            );
        }
    }
}

#[test]
fn a_cooperative_close_to_an_earlier_address_is_shown_with_our_output() {
    for to_holder_sat in [5_000, 10_000_000, 90_000_000] {
        let mut world = World::new();
        // Each side funds one.
        let ids = world.open_many(2);
        for &channel in &ids {
            let to_counterparty_sat =
                world.update_with(channel, 0, 0, holding(to_holder_sat, &[])).to_counterparty_sat;
            let state = world.state(channel);
            let terms = Arc::new(Closing {
                to_holder_sat,
                to_counterparty_sat,
                ..state.closing(world.signer().sweep_script())
            });
            let reply =
                world.run(Operation::Close { channel, within_blocks: 6, closing: Some(terms.clone()) });
            let Ok(Reply::Frozen { signature: Some(signature), .. }) = reply else { panic!("{reply:?}") };
            world.give_to_miner([state.closing_tx(&terms, &signature).unwrap()]);
        }
        world.change_sweep_address();
        world.mine(2);
        for id in ids {
            let close = *shown(&mut world, id).confirmed().unwrap();
            assert_eq!((close.by, close.swept_sat), (Spender::Cooperative, to_holder_sat));
        }
    }
}

#[test]
fn a_close_is_shown_as_unconfirmed_only_by_a_replica_that_follows_the_chain() {
    let mut world = World::new();
    let id = world.open();
    world.close(&[id], 6);
    world.wait(500);
    assert_eq!(shown(&mut world, id), CloseStatus::Unconfirmed { as_of: world.height() });
    world.mine(1);
    assert!(shown(&mut world, id).confirmed().is_some());
    world.chain.reorg(1).unwrap();
    world.wait(3000);
    assert_eq!(shown(&mut world, id), CloseStatus::Unconfirmed { as_of: world.height() });
    world.machines.iter_mut().for_each(|machine| machine.reaches_chain = false);
    world.mine(10);
    assert_eq!(shown(&mut world, id), CloseStatus::Unknown);
}
