//! The node's own payments pass no admission, so their claims leave what admitted HTLCs are insured with.

use channel::Direction::{Offered, Received};
use channel::{ChannelName, Htlc};
use quorumwatch_claims::Reserve;
use writer::Operation;

use crate::forwards::cause;
use crate::large_coins::world_at;
use crate::shortages::won;
use crate::world::World;

const SAT: u64 = 500_000;

/// A small wallet has admitted a payment to the node, which expires in 40 blocks.
fn paid() -> (World, ChannelName, Htlc) {
    let mut world = world_at(2, &[Reserve::COIN_SAT; 8]);
    let (payer, htlc) = (world.open_limited_to(50), world.htlc(Received, 0, SAT, 40));
    world.carry(payer, &[htlc]).unwrap();
    assert_eq!(cause(world.run(Operation::MaySettle(vec![htlc]))), None);
    world.save_preimages(payer, [0]);
    (world, payer, htlc)
}

/// So many payments of 2,000,000 sat on each of so many new channels.
fn pay(world: &mut World, [channels, each]: [u32; 2], blocks: u32) -> Vec<ChannelName> {
    let open = |channel| {
        let (id, first) = (world.open_limited_to(50), 1_000 * (channel + 1) + 50 * blocks);
        let offers = (0..each).map(|one| world.htlc(Offered, first + one, 2_000_000, blocks + one % 3));
        world.carry(id, &Vec::from_iter(offers)).unwrap();
        id
    };
    (0..channels).map(open).collect()
}

#[test]
fn an_admitted_payment_is_won_after_larger_payments_of_our_own_have_timed_out() {
    for (payments, [before, after]) in [([20, 1], [150, 150]), ([20, 1], [120, 200]), ([2, 20], [190, 200])] {
        let (mut world, payer, htlc) = paid();
        let payees = pay(&mut world, payments, 6);
        world.set_fees(before, 1);
        world.mine_slowly_to(htlc.cltv_expiry - 20);
        assert!(payees.iter().any(|id| world.is_closed(*id)), "the rest of the wallet is theirs");
        world.set_fees(after, 1);
        assert_eq!(won(&mut world, payer, SAT, htlc.cltv_expiry), 1, "{payments:?} at {before}");
    }
}

#[test]
fn nor_do_own_payments_that_last_for_days_have_its_fees_reserved() {
    let (mut world, payer, htlc) = paid();
    pay(&mut world, [20, 1], 200);
    world.set_fees(200, 1);
    assert_eq!(won(&mut world, payer, SAT, htlc.cltv_expiry), 1);
}

#[test]
fn a_forward_is_no_own_payment_once_its_payer_has_closed() {
    let mut world = world_at(2, &[Reserve::COIN_SAT; 8]);
    let [payer, onward] = [(); 2].map(|()| world.open_limited_to(50));
    let (received, offered) = (world.htlc(Received, 0, SAT, 60), world.htlc(Offered, 0, SAT, 24));
    let theirs = world.carry(payer, &[received]).unwrap();
    world.carry(onward, &[offered]).unwrap();
    world.publish_edited(payer, &theirs);
    world.mine(1);
    pay(&mut world, [20, 1], 6);
    world.set_fees(150, 1);
    assert_eq!(won(&mut world, onward, SAT, received.cltv_expiry), 1);
}
