//! Claims that are at risk, and vie for a wallet's last coins.

use std::collections::{BTreeMap, BTreeSet};

use quorum::replicas;
use simchain::NodeSettings;

use crate::large_coins::{Debts, world_at};
use crate::resending::ignore_us;

/// A close comes to take several coins, so replicas that each paid for one close would have to borrow.
#[test]
fn no_scarce_coin_is_spent_by_two_replicas() {
    for relay_ms in [0, 900] {
        let mut world = world_at(2, &[70_000, 71_000, 72_000, 73_000, 74_000, 75_000]);
        let node = NodeSettings { relay_ms, ..NodeSettings::default() };
        replicas().for_each(|replica| world.chain.set_node(replica, node));
        world.set_fees(150, 1);
        let debts = Debts::new(&mut world, 3, 1_000_000, 8);
        for tick in 0.. {
            assert!(world.height() < debts.expiry, "no close is sent");
            if tick % 50 == 0 {
                world.chain.mine();
            }
            world.wait(100);
            if !world.sent.is_empty() {
                break;
            }
        }
        // No deputy's turn has come by then.
        world.wait(1_200);
        let mut spenders = BTreeMap::<_, BTreeSet<_>>::new();
        for sent in &world.sent {
            for input in &sent.package.last().unwrap().input {
                spenders.entry(input.previous_output).or_default().insert(sent.by);
            }
        }
        // One input is the anchor.
        let takes_several = world.sent.iter().any(|sent| sent.package.last().unwrap().input.len() > 2);
        assert!(takes_several, "one coin pays for each close");
        assert!(spenders.values().all(|replicas| replicas.len() == 1), "{spenders:?}");
        world.chain.mine();
        assert!(debts.ids.iter().all(|id| world.is_closed(*id)));
    }
}

/// Blocks with room leave the claim out, which looks like a pin, and another channel's close wants the only coin.
#[test]
fn a_claim_by_preimage_that_blocks_left_out_has_the_only_coin_in_its_last_block() {
    for coin_sat in [150_000, 700_000] {
        let mut world = world_at(2, &[coin_sat]);
        let first = Debts::new(&mut world, 1, 300_000, 12);
        while !world.is_closed(first.ids[0]) {
            assert!(world.height() < first.expiry - 9, "too few blocks are left to suggest a pin");
            world.wait(5_000);
            world.chain.mine();
        }
        world.wait(3_000);
        (world.height()..first.expiry - 5).for_each(|_| ignore_us(&mut world));
        let second = Debts::new(&mut world, 1, 300_000, 12);
        world.wait(3_000);
        (world.height()..first.expiry - 1).for_each(|_| ignore_us(&mut world));
        assert_eq!((world.status(0).fee_coins, world.is_closed(second.ids[0])), (1, false));
        assert_eq!([first.won(&mut world), second.won(&mut world)], [1, 1], "{coin_sat}");
    }
}
