//! A replica whose scan for the fee coins has to wait goes by a list of them.

use bitcoin::{Amount, OutPoint, ScriptBuf, TxOut, Txid, hashes::Hash};
use quorum::{Condition, replicas};

use crate::world::World;

const COIN: u64 = quorumwatch_claims::Reserve::COIN_SAT;

fn hint_of(world: &mut World, replica: u8) -> Vec<u8> {
    world.machine(replica).running.as_ref().unwrap().1.coin_hint().unwrap()
}

pub fn start_unscanned(world: &mut World, replica: u8, hint: &[u8]) {
    world.machine(replica).is_scanning = true;
    world.start(replica, Condition::Witnessed);
    world.machine(replica).running.as_mut().unwrap().1.take_coin_hint(hint);
}

fn wallet(world: &World, replica: u8) -> Option<u64> {
    let status = world.status(replica);
    (!status.awaits_wallet).then_some(status.fee_reserve_sat)
}

#[test]
fn a_replica_with_no_list_takes_its_peers() {
    let mut world = World::with_wallet(&[COIN; 7]);
    start_unscanned(&mut world, 0, b"not a list");
    world.wait(1500);
    assert_eq!(wallet(&world, 0), Some(7 * COIN));
    assert!(!world.has_alarm("cannot scan"));
}

#[test]
fn after_a_restart_of_all_one_list_pays_for_a_close_with_no_scan() {
    let mut world = World::with_wallet(&[COIN; 7]);
    let (id, hint) = (world.open(), hint_of(&mut world, 3));
    replicas()
        .for_each(|replica| start_unscanned(&mut world, replica, if replica == 3 { &hint } else { &[] }));
    world.set_fees(50, 10);
    world.wait(3000);
    assert!(replicas().all(|replica| wallet(&world, replica) == Some(7 * COIN)));
    world.close(&[id], 1);
    world.wait(2000);
    world.mine(1);
    assert!(world.status(0).fee_reserve_sat < 7 * COIN);
    world.assert_coins_add_up(world.balances(&[id]));
}

#[test]
fn a_wrong_list_adds_nothing_and_the_scan_finds_what_it_left_out() {
    let mut world = World::with_wallet(&[COIN; 7]);
    let id = world.open();
    let mut list: Vec<([u8; 32], u32)> = borsh::from_slice(&hint_of(&mut world, 0)).unwrap();
    let strangers = OutPoint::new(Txid::from_byte_array([8; 32]), 0);
    world.mint(strangers, TxOut { value: Amount::ONE_BTC, script_pubkey: ScriptBuf::new().to_p2wsh() });
    list.extend([([8; 32], 0), ([9; 32], 0), list[0]]);
    world.set_fees(50, 10);
    world.close(&[id], 1);
    world.wait(2000);
    world.mine(1);
    let real = wallet(&world, 0).unwrap();

    replicas().for_each(|replica| start_unscanned(&mut world, replica, &borsh::to_vec(&list).unwrap()));
    world.wait(3000);
    assert!((6 * COIN + 1..7 * COIN).contains(&real), "the close has left {real}");
    replicas().for_each(|replica| assert_eq!(wallet(&world, replica), Some(6 * COIN)));
    replicas().for_each(|replica| world.machine(replica).is_scanning = false);
    world.wait(2000);
    assert!(replicas().all(|replica| wallet(&world, replica) == Some(real)));
}

#[test]
fn a_list_of_nothing_that_is_there_makes_no_wallet() {
    let mut world = World::with_wallet(&[COIN; 7]);
    let hint = borsh::to_vec(&vec![([9u8; 32], 0u32)]).unwrap();
    replicas().for_each(|replica| start_unscanned(&mut world, replica, &hint));
    world.wait(3000);
    assert!(replicas().all(|replica| wallet(&world, replica).is_none()));
}

/// Returns the wallet as a replica counts it whose scan has to wait, once the reorg has undone the split.
fn after_an_undone_split(restarts: usize) -> Option<u64> {
    let mut world = World::with_wallet(&[200 * COIN]);
    world.open();
    world.wait(1000);
    world.mine(2);
    assert!(wallet(&world, 0).unwrap() < 200 * COIN);
    for _ in 0..restarts {
        let hint = hint_of(&mut world, 0);
        replicas().for_each(|replica| start_unscanned(&mut world, replica, &hint));
        world.wait(1000);
    }
    world.chain.reorg(2).unwrap();
    world.wait(3000);
    wallet(&world, 0)
}

#[test]
fn restarted_replicas_find_the_coin_of_a_split_that_a_reorg_undoes() {
    assert_eq!([1, 2].map(after_an_undone_split), [Some(200 * COIN); 2]);
}

#[test]
fn replicas_that_skip_blocks_keep_their_coins_until_the_scan() {
    let mut world = World::with_wallet(&[COIN; 7]);
    replicas().for_each(|replica| world.machine(replica).is_scanning = true);
    world.leap(300);
    world.wait(3000);
    assert_eq!(wallet(&world, 0), Some(7 * COIN));
}

/// The reorg returns the split with the closes' children hanging on it, at a rate that blocks no longer take.
#[test]
fn a_split_that_closes_wait_for_pays_for_what_hangs_on_an_undone_one() {
    let mut world = World::with_wallet(&[200 * COIN]);
    let ids = world.open_many(4);
    world.set_fees(2, 1);
    world.wait(1000);
    world.mine(1);
    world.set_fees(15, 1);
    world.close(&ids, 6);
    world.wait(1000);
    world.mine(1);
    assert!(ids.iter().all(|id| world.is_closed(*id)));
    let hint = hint_of(&mut world, 0);
    replicas().for_each(|replica| start_unscanned(&mut world, replica, &hint));
    world.wait(1000);
    world.chain.reorg(2).unwrap();
    let blocks = (1..=20).find(|_| {
        world.wait(10_000);
        world.mine(1);
        ids.iter().all(|id| world.is_closed(*id))
    });
    assert_eq!(blocks, Some(2), "one for the split, and one for the closes");
}
