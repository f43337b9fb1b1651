//! The fee limit guards the holder's money, and leaves a peer to do as it likes with its own.

use std::sync::Arc;

use channel::{ChannelLimits, ChannelName, Commitment, Direction, Htlc, Invalid, OwnFees, Preimage, Step};
use counterparty::Peer;
use policy::{Limits, OverLimit};

use crate::bench::prelude::*;
use crate::bench::{A, Bench};

/// The peer funds it.
const THEIRS: ChannelName = ChannelName::of_first_node(0xc);
/// The same, with limits of its own.
const FIXED: ChannelName = ChannelName::of_first_node(0xd);
const LIMIT_SAT: u64 = 240_500;
const PREIMAGE: Preimage = Preimage([1; 32]);

fn bench() -> Bench {
    let mut bench = Bench::new();
    bench.open_theirs(THEIRS, None).unwrap();
    bench
}

/// What a commitment has that the opening one lacks.
#[derive(Clone, Copy, Default)]
struct Change {
    /// In the fee, from each side's balance.
    ours_sat: u64,
    theirs_sat: u64,
    /// The trimmed HTLCs in `theirs_sat` that we pay onward.
    onward_sat: u64,
    /// From the peer, as balance or as an HTLC.
    paid_sat: u64,
    htlc_sat: u64,
    /// From our balance, as an HTLC.
    offered_sat: u64,
    /// Further HTLCs from the peer, of 600 sat each.
    crowd: u64,
}

const NONE: Change =
    Change { ours_sat: 0, theirs_sat: 0, onward_sat: 0, paid_sat: 0, htlc_sat: 0, offered_sat: 0, crowd: 0 };

impl Bench {
    fn open_theirs(&mut self, id: ChannelName, limits: Option<ChannelLimits>) -> Result<Saved, Error> {
        let peer = Peer::named(1, id, self.signer().basepoints(id), false);
        let peer = limits.into_iter().fold(peer, Peer::limited_to);
        let opening = peer.state().step(self.signer().commitment_point(id, 0));
        self.peers.insert(id, peer);
        self.save(0, id, opening)
    }

    /// With what an honest node declares.
    fn step_to(&self, id: ChannelName, holder: Change, counterparty: Change) -> Step {
        let (state, first) =
            (self.peers[&id].state().next(0, 0), self.peers[&id].state_at(0).unwrap().commitment());
        let commitment = |Change { ours_sat, theirs_sat, paid_sat, htlc_sat, offered_sat, crowd, .. }| {
            let payment_hash = PREIMAGE.hash();
            let htlc = |(direction, sat): (Direction, u64)| {
                (sat > 0).then_some(Htlc {
                    direction,
                    amount_msat: sat * 1000,
                    payment_hash,
                    cltv_expiry: 900,
                })
            };
            let htlcs = [(Direction::Received, htlc_sat), (Direction::Offered, offered_sat)];
            let htlcs = htlcs.into_iter().chain((0..crowd).map(|_| (Direction::Received, 600)));
            Commitment {
                number: state.number(),
                to_holder_sat: first.to_holder_sat + paid_sat - ours_sat - offered_sat,
                to_counterparty_sat: first.to_counterparty_sat
                    - theirs_sat
                    - paid_sat
                    - htlc_sat
                    - 600 * crowd,
                fee_sat: first.fee_sat + ours_sat + theirs_sat,
                htlcs: htlcs.filter_map(htlc).collect(),
            }
        };
        let point = self.signer().commitment_point(id, state.number());
        let mut step = Step { holder: Some(state.sign(point, commitment(holder))), ..state.step(point) };
        Arc::make_mut(step.counterparty.as_mut().unwrap()).commitment = commitment(counterparty);
        let own = |change: Change| Some(state.own_fees(&first).holder? + change.ours_sat + change.onward_sat);
        Step { own_fees: OwnFees { holder: own(holder), counterparty: own(counterparty) }, ..step }
    }

    fn takes_apart(&mut self, id: ChannelName, holder: Change, counterparty: Change) -> bool {
        self.takes_step(id, self.step_to(id, holder, counterparty))
    }

    /// Returns whether the newest writer saves the step.
    fn takes_step(&mut self, id: ChannelName, step: Step) -> bool {
        match self.save(self.writers.len() - 1, id, step) {
            Ok(_) => self.peers.get_mut(&id).unwrap().advance(0, 0).number() > 0,
            Err(Error::Refused(Refusal::OverLimit(OverLimit::Fee { .. }))) => false,
            Err(other) => panic!("{other}"),
        }
    }

    fn takes(&mut self, change: Change) -> bool {
        self.takes_apart(THEIRS, change, change)
    }

    /// Gives three stores the fact that disk formats 3 and 4 kept.
    fn restart_with_a_mark(&mut self, excess_sat: u64, holders_part: u64) {
        self.wait(100);
        let mark: Fact =
            borsh::from_slice(&borsh::to_vec(&(2_u8, excess_sat, holders_part)).unwrap()).unwrap();
        for disk in &mut self.disks[2..] {
            let mut record = Channel::clone(&disk.image.channels[&THEIRS]);
            record.facts.push(mark);
            let others = disk.image.channels.values().filter(|other| other.id != THEIRS).cloned();
            disk.image.channels = others.chain([record.into()]).map(|one| (one.id, one)).collect();
        }
        self.restart_everything();
    }

    fn restart_everything(&mut self) {
        self.wait(100);
        replicas().for_each(|index| self.start(index, Condition::Witnessed));
        self.new_writer();
    }
}

#[test]
fn a_channel_is_not_opened_with_a_dust_limit_that_its_slots_do_not_bound() {
    let mut bench = Bench::new();
    let (channel, limits) = (channel::ChannelName::of_first_node(0xd), channel::ChannelLimits::USUAL);
    let peer =
        counterparty::Peer::named(1, channel, bench.signer().basepoints(channel), false).limited_to(limits);
    let step = peer.state().step(bench.signer().commitment_point(channel, 0));
    let mut open_stating = |sat| {
        let statement = writer::Statement { counterparty_dust_limit_sat: Some(sat), ..Default::default() };
        bench.run(0, Operation::UpdateWith { channel, step: step.clone(), statement }).err()
    };
    let too_high = OverLimit::DustLimitTooHigh { sat: 1_076, most_sat: 1_075 };
    assert_eq!([1_076, 1_075].map(&mut open_stating), [Some(Refusal::from(too_high).into()), None]);
}

#[test]
fn a_peers_own_fee_is_saved_and_then_bounds_what_it_may_pay_us_for_good() {
    let mut bench = bench();
    let first = bench.peers[&THEIRS].state().commitment();
    assert!(bench.takes(Change { theirs_sat: 30_000_000, ..NONE }));
    (0..3).for_each(|_| assert!(bench.takes(NONE)));
    // A penalty for that commitment takes the funding less its fee.
    let most_sat = counterparty::FUNDING_SAT - 30_000_000 - first.fee_sat - first.to_holder_sat + LIMIT_SAT;
    for _ in 0..2 {
        assert!(!bench.takes(Change { paid_sat: most_sat + 1, ..NONE }));
        assert!(!bench.takes(Change { htlc_sat: most_sat + 1, ..NONE }));
        assert!(bench.takes(Change { paid_sat: most_sat, ..NONE }));
        let with_dust = |paid_sat| Change { paid_sat, theirs_sat: 50_000, onward_sat: 50_000, ..NONE };
        assert!(!bench.takes(with_dust(most_sat - 49_999)));
        assert!(bench.takes(with_dust(most_sat - 50_000)));
        bench.restart_everything();
    }
}

#[test]
fn our_dust_cannot_hide_in_a_peers_high_fee() {
    for restarts in [false, true] {
        let mut bench = bench();
        assert!(bench.takes(Change { theirs_sat: 3_000_000, ..NONE }));
        // The peer lowers its part of the fee by as much as ours rises.
        let swapped = |ours_sat| Change { ours_sat, theirs_sat: 3_000_000 - ours_sat, ..NONE };
        for ours_sat in [100_000, 200_000] {
            assert!(bench.takes(swapped(ours_sat)));
            if restarts {
                bench.restart_everything();
            }
        }
        assert!(!bench.takes(swapped(300_000)));
        assert!(bench.takes(swapped(LIMIT_SAT)));
    }
}

#[test]
fn our_dust_cannot_hide_behind_an_htlc_that_comes_back_to_us() {
    let mut bench = bench();
    let pending = Change { paid_sat: 5_000_000, offered_sat: 3_000_000, ..NONE };
    let failed = Change { offered_sat: 0, ..pending };
    // The peer fails the HTLC, and its next commitment has as much of ours in trimmed ones. Our balance stands still.
    assert!(bench.takes(pending));
    assert!(!bench.takes_apart(THEIRS, failed, Change { ours_sat: 3_000_000, ..failed }));
    assert!(bench.takes_apart(THEIRS, failed, Change { ours_sat: 200_000, ..failed }));

    // The same figures are the peer's own fee if it settles the HTLC, as our commitment then shows.
    let settled = Change { paid_sat: 2_000_000, ..NONE };
    assert!(bench.takes(pending));
    assert!(bench.takes_apart(THEIRS, settled, Change { theirs_sat: 3_000_000, ..settled }));
}

#[test]
fn an_incoming_htlc_that_only_the_peers_commitment_trims_is_our_money() {
    let mut bench = bench();
    let mut takes = |sat| {
        bench.takes_apart(
            THEIRS,
            Change { htlc_sat: sat, ..NONE },
            Change { theirs_sat: sat, onward_sat: sat, ..NONE },
        )
    };
    assert!(!takes(3_000_000));
    assert!(takes(200_000));
}

#[test]
fn only_a_funder_that_cannot_take_a_fee_back_may_always_pay_the_highest_rate() {
    let mut bench = bench();
    let limits = Limits { max_feerate_sat_vb: 200_000, ..Limits::default() };
    bench.replicas.iter_mut().flatten().for_each(|replica| replica.set_limits(limits));
    bench.wait(100);
    let over_a_third = Change { ours_sat: 40_000_000, ..NONE };
    assert!(!bench.takes_apart(A, over_a_third, over_a_third));
    bench.run(0, Operation::AskBeforeForwarding).unwrap();
    assert!(bench.takes_apart(A, over_a_third, over_a_third));
    assert!(!bench.takes(over_a_third));
}

#[test]
fn a_commitment_that_declares_nothing_has_its_whole_fee_counted() {
    let mut bench = bench();
    let dear = Change { theirs_sat: 3_000_000, ..NONE };
    for _ in 0..2 {
        let step = bench.step_to(THEIRS, dear, dear);
        for own_fees in
            [OwnFees { holder: None, ..step.own_fees }, OwnFees { counterparty: None, ..step.own_fees }]
        {
            assert!(!bench.takes_step(THEIRS, Step { own_fees, ..step.clone() }));
        }
        assert!(bench.takes_step(THEIRS, step));
    }
}

#[test]
fn a_step_is_the_same_when_it_is_sent_again_with_another_declaration() {
    let mut bench = bench();
    let dear = Change { theirs_sat: 3_000_000, ..NONE };
    let step = bench.step_to(THEIRS, dear, dear);
    let saved = bench.save(0, THEIRS, step.clone()).unwrap();
    bench.restart_everything();
    assert_eq!(bench.save(1, THEIRS, Step { own_fees: OwnFees::default(), ..step }), Ok(saved));
}

#[test]
fn a_dear_commitment_that_is_refused_bounds_nothing() {
    let mut bench = bench();
    let dear = Change { theirs_sat: 30_000_000, ..NONE };
    let mut step = bench.step_to(THEIRS, dear, dear);
    let signed_for_less = bench.step_to(THEIRS, NONE, NONE).holder.unwrap().counterparty_signatures.clone();
    Arc::make_mut(step.holder.as_mut().unwrap()).counterparty_signatures = signed_for_less;
    assert_eq!(bench.save(0, THEIRS, step), Err(Error::Refused(Invalid::BadCommitmentSignature.into())));
    for paid_sat in [40_000_000, 45_000_000] {
        assert!(bench.takes(Change { paid_sat, ..NONE }));
        bench.restart_everything();
    }
}

#[test]
fn a_channels_own_limits_hold_whatever_the_settings_become() {
    let mut bench = bench();
    bench.open_theirs(FIXED, Some(ChannelLimits::USUAL)).unwrap();
    for max_dust_sat in [1_000, 5_000_000] {
        bench.restart_everything();
        bench.limit_fees_to(max_dust_sat);
        let mut takes = |change| bench.takes_apart(FIXED, change, change);
        assert!(!takes(Change { ours_sat: 164_526, crowd: 50, ..NONE }));
        assert!(takes(Change { ours_sat: 164_525, ..NONE }) && takes(Change { crowd: 50, ..NONE }));
    }
    let crowded = bench.step_to(FIXED, Change { crowd: 51, ..NONE }, NONE);
    assert_eq!(bench.save(2, FIXED, crowded), Err(Refusal::from(OverLimit::Slots { most: 50 }).into()));
}

#[test]
fn no_channel_is_opened_with_higher_limits_than_the_clusters() {
    let mut bench = bench();
    let with_dust = |dust_sat| Some(ChannelLimits { dust_sat, ..ChannelLimits::USUAL });
    let too_high = OverLimit::LimitsTooHigh { fee_sat: LIMIT_SAT + 1, limit_sat: LIMIT_SAT };
    assert_eq!(bench.open_theirs(FIXED, with_dust(125_976)), Err(Refusal::from(too_high).into()));
    assert!(bench.open_theirs(FIXED, with_dust(u64::MAX)).is_err());
    bench.open_theirs(FIXED, with_dust(125_975)).unwrap();
}

#[test]
fn a_peer_must_keep_only_what_its_fee_was_over_the_channels_limit() {
    for excess_sat in [0, 110_335] {
        let mut bench = bench();
        bench.open_theirs(FIXED, Some(ChannelLimits::USUAL)).unwrap();
        let first = bench.peers[&FIXED].state().commitment();
        let mut takes = |change| bench.takes_apart(FIXED, change, change);
        let theirs_sat = ChannelLimits::USUAL.fee_sat() + excess_sat - first.fee_sat;
        assert!(takes(Change { theirs_sat, crowd: 50, ..NONE }));
        // The present fee and the anchors count as the peer's.
        let kept_sat = excess_sat.saturating_sub(first.fee_sat + 660).max(330);
        let paid_sat = first.to_counterparty_sat - kept_sat;
        assert!(takes(Change { paid_sat, ..NONE }));
        assert!(excess_sat == 0 || !takes(Change { paid_sat: paid_sat + 1, ..NONE }));
    }
}

#[test]
fn a_settled_htlc_hides_no_dust_behind_the_fee_that_its_output_frees() {
    for restarts in [false, true] {
        let mut bench = bench();
        // At this rate an output costs the peer about 400,000 sat.
        let pending = Change { theirs_sat: 3_000_000, htlc_sat: 300_000, ..NONE };
        assert!(bench.takes(pending));
        bench.run(0, Operation::Facts { channel: THEIRS, facts: vec![Fact::Preimage(PREIMAGE)] }).unwrap();
        if restarts {
            bench.restart_everything();
        }
        let settled = Change { theirs_sat: 2_610_000, paid_sat: 300_000, ..NONE };
        assert!(!bench.takes_apart(THEIRS, pending, Change { ours_sat: 300_000, ..settled }));
        assert!(bench.takes_apart(THEIRS, pending, settled));
    }
}

#[test]
fn a_new_writer_knows_whose_a_fee_just_under_the_limit_is() {
    let mut bench = bench();
    let theirs_sat = LIMIT_SAT - 1_000 - bench.peers[&THEIRS].state().commitment().fee_sat;
    assert!(bench.takes(Change { theirs_sat, ..NONE }));
    bench.restart_everything();
    assert!(bench.takes(Change { theirs_sat, ours_sat: 100_000, ..NONE }));
}

#[test]
fn the_excess_that_an_old_store_has_marked_stays_the_peers() {
    let first = bench().peers[&THEIRS].state().commitment();
    // Format 3 kept a plain sum beside it, and format 4 a flag and a `seq` too.
    for holders_part in [0, 1 << 63 | 7 << 32 | 5_000] {
        let mut bench = bench();
        bench.restart_with_a_mark(30_000_000, holders_part);
        let most_sat = counterparty::FUNDING_SAT - 30_000_000 - first.to_holder_sat;
        assert!(!bench.takes(Change { paid_sat: most_sat + 1, ..NONE }));
        assert!(bench.takes(Change { paid_sat: most_sat, ..NONE }));
    }
}

#[test]
fn received_dust_that_is_settled_hides_no_dust_of_ours() {
    let mut bench = bench();
    // 170,000 sat come in HTLCs that both sides trim. We settle them as we offer as much, which changes no output.
    let mut round = |before_sat| {
        assert!(bench.takes(Change {
            theirs_sat: 170_000,
            ours_sat: before_sat,
            paid_sat: before_sat,
            ..NONE
        }));
        bench.takes(Change { ours_sat: before_sat + 170_000, paid_sat: before_sat + 170_000, ..NONE })
    };
    assert!(round(0));
    assert!(!round(170_000), "340,000 sat of ours are in the fee");
}

#[test]
fn the_peers_dust_that_is_failed_makes_no_room_for_ours() {
    for id in [THEIRS, A] {
        let mut bench = bench();
        let mut round = |ours_sat| {
            let pending =
                Change { ours_sat, paid_sat: ours_sat, theirs_sat: 150_000, htlc_sat: 150_000, ..NONE };
            assert!(bench.takes_apart(id, pending, pending));
            bench.run(0, Operation::Facts { channel: id, facts: vec![Fact::Preimage(PREIMAGE)] }).unwrap();
            let swapped = Change { ours_sat: ours_sat + 150_000, paid_sat: ours_sat + 150_000, ..NONE };
            bench.takes_apart(id, pending, swapped) && bench.takes_apart(id, swapped, swapped)
        };
        assert!(round(0) && !round(150_000));

        let mut bench = self::bench();
        let dust = Change { theirs_sat: 200_000, ..NONE };
        assert!(bench.takes_apart(id, dust, dust));
        assert!(!bench.takes_apart(
            id,
            Change { htlc_sat: 400_000, ..dust },
            Change { theirs_sat: 400_000, onward_sat: 400_000, ..NONE }
        ));
    }
}

#[test]
fn what_outputs_cost_a_funder_does_not_add_up_beside_the_peers_dust() {
    let mut bench = bench();
    let idle = Change { ours_sat: 150_000, theirs_sat: 120_000, ..NONE };
    let busy = Change { ours_sat: 172_000, htlc_sat: 1_000, ..idle };
    assert!(bench.takes_apart(A, Change { theirs_sat: 0, ..idle }, Change { theirs_sat: 0, ..idle }));
    assert!(bench.takes_apart(A, idle, idle));
    bench.restart_everything();
    for _ in 0..10 {
        assert!(bench.takes_apart(A, busy, busy) && bench.takes_apart(A, idle, idle));
    }
}

#[test]
fn dust_that_has_gone_does_not_add_up_over_new_writers() {
    let mut bench = bench();
    let idle = Change { theirs_sat: 3_000_000, ..NONE };
    assert!(bench.takes(idle));
    for _ in 0..4 {
        // Only the peer's commitment trims it, and it fails.
        let trimmed = Change { ours_sat: 90_000, ..idle };
        assert!(bench.takes_apart(THEIRS, idle, trimmed));
        assert!(bench.takes_apart(THEIRS, Change { offered_sat: 90_000, ..idle }, trimmed));
        assert!(bench.takes(idle));
        bench.restart_everything();
    }
}

impl Bench {
    /// Beside a high fee of the peer's, in payments that both sides trim. Returns the state that they leave.
    fn settles_as_much_dust_as_the_limit(&mut self) -> Change {
        let mut idle = Change { theirs_sat: 600_000, paid_sat: 1_000_000, ..NONE };
        assert!(self.takes(idle));
        for _ in 0..12 {
            let dust = Change { ours_sat: 20_000, ..idle };
            assert!(self.takes_apart(THEIRS, idle, dust));
            let settled = Change { paid_sat: idle.paid_sat - 20_000, ..idle };
            assert!(self.takes(dust) && self.takes_apart(THEIRS, settled, dust) && self.takes(settled));
            idle = settled;
        }
        idle
    }

    /// The limit is then the same for any number of HTLCs.
    fn limit_fees_to(&mut self, max_dust_sat: u64) {
        let limits = Limits { max_feerate_sat_vb: 0, max_dust_sat, ..Limits::default() };
        self.replicas.iter_mut().flatten().for_each(|replica| replica.set_limits(limits));
        self.wait(100);
    }
}

#[test]
fn settled_dust_hides_no_cost_of_outputs_from_a_funder() {
    const OUTPUT_SAT: u64 = 6_450;
    let mut bench = bench();
    bench.limit_fees_to(133_333);
    let rate_sat = 42_150 - bench.peers[&A].state().commitment().fee_sat;
    assert!(bench.takes_apart(
        A,
        Change { ours_sat: rate_sat, ..NONE },
        Change { ours_sat: rate_sat, ..NONE }
    ));
    // Each round has one more output, and as much dust, which is settled in the next.
    let terms = |crowd: u64, settled: u64| {
        let (paid_sat, theirs_sat) = (OUTPUT_SAT * settled, OUTPUT_SAT * (crowd + 1 - settled));
        Change { ours_sat: rate_sat + OUTPUT_SAT * crowd, paid_sat, theirs_sat, crowd, ..NONE }
    };
    let rounds = (0..30).take_while(|n| bench.takes_apart(A, terms(*n, n.saturating_sub(1)), terms(*n, *n)));
    let paid_sat = 42_150 + OUTPUT_SAT * rounds.last().unwrap();
    assert!((133_333 - OUTPUT_SAT..=133_333).contains(&paid_sat), "{paid_sat}");
}

#[test]
fn what_outputs_may_have_cost_a_funder_does_not_add_up() {
    let mut bench = bench();
    // A third of what we pay is dust, which makes the rate look higher than it is.
    let ours = Change { ours_sat: 150_000, ..NONE };
    let idle = Change { theirs_sat: 120_000, ..ours };
    let busy = Change { ours_sat: 165_300, htlc_sat: 1_000, ..idle };
    assert!(bench.takes_apart(A, ours, ours) && bench.takes_apart(A, idle, idle));
    for _ in 0..30 {
        assert!(bench.takes_apart(A, busy, busy) && bench.takes_apart(A, idle, idle));
    }
}

#[test]
fn what_outputs_may_have_cost_a_funder_does_not_add_up_over_new_writers() {
    let mut bench = bench();
    let ours = Change { ours_sat: 150_000, ..NONE };
    let idle = Change { theirs_sat: 120_000, ..ours };
    let busy = Change { ours_sat: 165_300, htlc_sat: 1_000, ..idle };
    assert!(bench.takes_apart(A, ours, ours) && bench.takes_apart(A, idle, idle));
    let is_saved = (0..30).all(|_| {
        let is_saved = bench.takes_apart(A, busy, busy);
        bench.restart_everything();
        is_saved && bench.takes_apart(A, idle, idle)
    });
    assert!(is_saved);
}

#[test]
fn a_payers_dust_that_comes_beside_a_failed_htlc_is_not_the_funders() {
    for is_in_both in [false, true] {
        let mut bench = bench();
        let idle = Change { ours_sat: 150_000, ..NONE };
        let probed = Change { ours_sat: 173_000, htlc_sat: 130_000, ..NONE };
        let dusted = Change { theirs_sat: 110_000, ..idle };
        assert!(bench.takes_apart(A, idle, idle) && bench.takes_apart(A, probed, probed));
        if is_in_both {
            // The dust reaches our commitment first, and the peer's together with our failing.
            assert!(bench.takes_apart(A, Change { theirs_sat: 110_000, ..probed }, probed));
            assert!(bench.takes_apart(A, Change { theirs_sat: 110_000, ..probed }, dusted));
        } else {
            assert!(bench.takes_apart(A, probed, idle) && bench.takes_apart(A, dusted, idle));
        }
        assert!(bench.takes_apart(A, dusted, dusted));
    }
}

#[test]
fn an_incoming_htlc_is_saved_after_dust_that_is_long_settled() {
    for (can_take_back, htlc_sat, is_late) in
        (0..8).map(|n| (n & 1 > 0, [2_000, 5_000_000][n >> 1 & 1], n & 4 > 0))
    {
        let mut bench = bench();
        if !can_take_back {
            bench.run(0, Operation::AskBeforeForwarding).unwrap();
        }
        let idle = bench.settles_as_much_dust_as_the_limit();
        let busy = Change { theirs_sat: 691_900, htlc_sat, ..idle };
        let scene = format!("{can_take_back} {htlc_sat} {is_late}");
        assert!(bench.takes_apart(THEIRS, busy, if is_late { idle } else { busy }), "{scene}");
        assert!(bench.takes(busy), "{scene}");
        assert!(bench.takes_apart(THEIRS, busy, idle) && bench.takes(idle), "{scene}");
    }
}

#[test]
fn an_incoming_htlc_that_the_peer_trims_is_saved_after_dust_that_is_long_settled() {
    let mut bench = bench();
    let idle = bench.settles_as_much_dust_as_the_limit();
    let ours = Change { theirs_sat: 691_900, htlc_sat: 100_000, ..idle };
    let is_saved =
        bench.takes_apart(THEIRS, ours, Change { theirs_sat: 700_000, onward_sat: 100_000, ..idle });
    assert!(is_saved);
}

#[test]
fn an_old_mark_allows_no_more_once_the_limits_are_lowered() {
    let mut bench = bench();
    let trimmed = Change { ours_sat: 200_000, ..NONE };
    let undeclared = Step { own_fees: OwnFees::default(), ..bench.step_to(THEIRS, trimmed, trimmed) };
    assert!(bench.takes_step(THEIRS, undeclared));
    bench.restart_with_a_mark(10_000, 0);
    bench.limit_fees_to(190_000);
    let is_saved = bench.takes(Change { ours_sat: 380_000, ..NONE });
    assert!(!is_saved);
}

#[test]
fn a_payers_dust_that_comes_beside_a_settled_htlc_of_ours_is_not_the_funders() {
    let mut bench = bench();
    let paid = Change { paid_sat: 130_000, ..NONE };
    assert!(bench.takes_apart(A, paid, paid));
    let idle = Change { ours_sat: 150_000, ..paid };
    let pending = Change { ours_sat: 173_000, offered_sat: 130_000, ..idle };
    assert!(bench.takes_apart(A, idle, idle) && bench.takes_apart(A, pending, pending));
    let is_saved = bench.takes_apart(A, Change { theirs_sat: 110_000, paid_sat: 0, ..idle }, pending);
    assert!(is_saved);
}

#[test]
fn a_funders_outputs_are_not_priced_at_a_rate_that_it_has_lowered() {
    let mut bench = bench();
    bench.limit_fees_to(66_666);
    let first_sat = bench.peers[&A].state().commitment().fee_sat;
    let mut takes = |fee_sat: u64, theirs_sat, crowd| {
        let change = Change { ours_sat: fee_sat - first_sat, theirs_sat, crowd, ..NONE };
        bench.takes_apart(A, change, change)
    };
    assert!(takes(28_100, 0, 0) && takes(28_100, 30_000, 0) && takes(14_050, 30_000, 0));
    let is_saved = (1..14).all(|crowd| takes(14_050 + 2_150 * crowd, 30_000, crowd));
    assert!(is_saved);
}
