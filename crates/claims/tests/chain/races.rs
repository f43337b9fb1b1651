//! A block or a reorg lands before each call to the Bitcoin node in turn, so also in the middle of a task.

use channel::Direction;
use quorum::Condition;
use simchain::Chain;

use crate::cheats::revoked;
use crate::world::{World, without_anchors};

const MOVES: [fn(&mut Chain); 3] =
    [|chain| _ = chain.mine(), |chain| _ = chain.reorg(1).unwrap(), |chain| _ = chain.reorg(2).unwrap()];

/// Plays `begin` for every call up to a little past the first broadcast, and each move. Only replica 0
/// reaches the chain, so no other can make up for what it misses.
fn before_each_call<T>(begin: impl Fn(&mut World) -> T, check: impl Fn(&mut World, T)) {
    let mut calls_past_a_broadcast = 0;
    for calls in 0.. {
        for change in MOVES {
            let mut world = World::new();
            world.machines[1..].iter_mut().for_each(|machine| machine.reaches_chain = false);
            world.mine(2);
            let begun = begin(&mut world);
            world.machine(0).next_move.set(Some((calls, change)));
            while world.machine(0).next_move.get().is_some() {
                world.step();
            }
            calls_past_a_broadcast += usize::from(!world.sent.is_empty());
            world.wait(1000);
            assert!(!world.has_alarm("cannot look up"), "a move of the chain was blamed on the node");
            check(&mut world, begun);
        }
        if calls_past_a_broadcast >= 5 * MOVES.len() {
            return;
        }
    }
}

#[test]
fn a_cheat_is_punished_whether_it_is_read_from_a_block_or_looked_up() {
    for restarts in [false, true] {
        let cheat = |world: &mut World| {
            let id = revoked(world, 2);
            let cheat = world.publish(id, 1).tx;
            world.chain.mine();
            if restarts {
                world.start(0, Condition::Witnessed);
            }
            cheat
        };
        before_each_call(cheat, |world, cheat| {
            world.mine(2);
            assert!(world.is_punished(&cheat));
            world.assert_coins_add_up(without_anchors(&cheat));
        });
    }
}

#[test]
fn our_commitment_confirms_with_a_fee_coin() {
    let close = |world: &mut World| {
        let id = world.open();
        world.update(id, 2, 80);
        world.set_fees(50, 10);
        world.close(&[id], 1);
        id
    };
    before_each_call(close, |world, id| {
        world.mine(2);
        assert!(world.is_closed(id));
        world.assert_coins_add_up(world.ours(id, &[Direction::Offered]));
    });
}

#[test]
fn a_confirmed_commitment_that_is_undone_gets_a_higher_fee() {
    let close = |world: &mut World| {
        let id = world.open();
        world.close(&[id], 1);
        world.wait(500);
        world.mine(1);
        assert!(world.is_closed(id));
        world.set_fees(50, 10);
        world.chain.mine();
        id
    };
    before_each_call(close, |world, id| {
        world.mine(2);
        assert!(world.is_closed(id));
        world.assert_coins_add_up(world.ours(id, &[]));
    });
}

/// The node has two new blocks, and replaces both after it has given the first.
#[test]
fn a_cheat_is_punished_though_its_block_replaces_one_that_has_just_been_read() {
    for calls in 0..8 {
        let mut world = World::new();
        world.machines[1..].iter_mut().for_each(|machine| machine.reaches_chain = false);
        let id = revoked(&mut world, 2);
        world.mine(2);
        let mut other_side = world.chain.clone();
        (0..2).for_each(|_| drop(other_side.mine()));
        let cheat = world.publish(id, 1).tx;
        (0..3).for_each(|_| drop(world.chain.mine()));
        WINNER.set(Some(std::mem::replace(&mut world.chain, other_side)));
        world.machine(0).next_move.set(Some((calls, |chain| *chain = WINNER.take().unwrap())));
        world.wait(2000);
        world.mine(3);
        assert!(world.is_punished(&cheat), "after {calls} calls");
    }
}

thread_local! {
    /// A move captures nothing.
    static WINNER: std::cell::Cell<Option<Chain>> = const { std::cell::Cell::new(None) };
}
