//! The fee limit guards the holder's money, and leaves a peer to do as it likes with its own.

use std::sync::Arc;

use channel::{ChannelId, Commitment, Direction, Htlc, Invalid, Limits, OverLimit, Preimage, Step};
use counterparty::Peer;
use quorumwatch_quorum::*;

use crate::bench::{A, Bench, is_request};

/// The peer funds it.
const THEIRS: ChannelId = ChannelId(0xc);
const LIMIT_SAT: u64 = 240_500;
const PREIMAGE: Preimage = Preimage([1; 32]);

fn bench() -> Bench {
    let mut bench = Bench::new();
    let peer = Peer::new(1, THEIRS, bench.signer().basepoints(THEIRS), false);
    let opening = peer.state().step(bench.signer().commitment_point(THEIRS, 0));
    bench.peers.insert(THEIRS, peer);
    bench.save(0, THEIRS, opening).unwrap();
    bench
}

/// What a commitment has that the opening one lacks.
#[derive(Clone, Copy, Default)]
struct Change {
    /// In the fee, from each side's balance.
    ours_sat: u64,
    theirs_sat: u64,
    /// From the peer, as balance or as an HTLC.
    paid_sat: u64,
    htlc_sat: u64,
    /// From our balance, as an HTLC.
    offered_sat: u64,
    /// Further HTLCs from the peer, of 600 sat each.
    crowd: u64,
}

const NONE: Change =
    Change { ours_sat: 0, theirs_sat: 0, paid_sat: 0, htlc_sat: 0, offered_sat: 0, crowd: 0 };

impl Bench {
    /// Returns whether the newest writer saves the step.
    fn takes_apart(&mut self, id: ChannelId, holder: Change, counterparty: Change) -> bool {
        let (state, first) =
            (self.peers[&id].state().next(0, 0), self.peers[&id].state_at(0).unwrap().commitment());
        let commitment = |Change { ours_sat, theirs_sat, paid_sat, htlc_sat, offered_sat, crowd }| {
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
        match self.save(self.writers.len() - 1, id, step) {
            Ok(_) => self.peers.get_mut(&id).unwrap().advance(0, 0).number() > 0,
            Err(Error::Refused(Refusal::OverLimit(OverLimit::Fee { .. }))) => false,
            Err(other) => panic!("{other}"),
        }
    }

    fn takes(&mut self, change: Change) -> bool {
        self.takes_apart(THEIRS, change, change)
    }

    /// As beside a replica of 0.2.0, which leaves no mark.
    fn takes_under_the_whole_fee_rule(&mut self, change: Change) {
        self.hear_that_a_replica_is_old();
        assert!(self.takes(change));
        self.heal();
    }

    fn hear_that_a_replica_is_old(&mut self) {
        self.pass_only(|_, to, message| {
            to != Address::Replica(4)
                || !is_request(message, |request| matches!(request, Request::Inquire(_)))
        });
        self.wait(200);
        let (.., question) = self.held.pop().unwrap();
        let refusal = Message::refusal(question.id, Refusal::BadRequest("unknown".to_owned()));
        self.writers[0].receive(self.now, 4, refusal);
    }

    fn restart_everything(&mut self) {
        self.wait(100);
        replicas().for_each(|index| self.start(index, Condition::Witnessed));
        self.new_writer();
    }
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
    let mut takes =
        |sat| bench.takes_apart(THEIRS, Change { htlc_sat: sat, ..NONE }, Change { theirs_sat: sat, ..NONE });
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

/// Such a replica would refuse what the others store, and could not read a fee mark.
#[test]
fn the_whole_fee_is_limited_while_a_replica_of_the_last_release_is_there() {
    let mut bench = bench();
    bench.hear_that_a_replica_is_old();
    let dear = Change { theirs_sat: 3_000_000, ..NONE };
    assert!(!bench.takes(dear) && bench.takes(NONE));
    // Beside newer replicas, a fee over half the limit would get one too.
    assert!(bench.takes(Change { theirs_sat: 200_000, ..NONE }));
    assert!(replicas().all(|index| !has_mark(&bench, index)));

    bench.heal();
    bench.wait(1_100);
    assert!(bench.takes(dear) && has_mark(&bench, 0));
}

fn has_mark(bench: &Bench, index: u8) -> bool {
    bench.record(index, THEIRS).facts.iter().any(|fact| matches!(fact, Fact::Fee(_)))
}

#[test]
fn a_step_that_is_not_valid_leaves_no_mark() {
    let mut bench = bench();
    let state = bench.peers[&THEIRS].state().next(0, 0);
    let mut step = state.step(bench.signer().commitment_point(THEIRS, state.number() + 1));
    let theirs = &mut Arc::make_mut(step.counterparty.as_mut().unwrap()).commitment;
    (theirs.to_counterparty_sat, theirs.fee_sat) =
        (theirs.to_counterparty_sat - 3_000_000, theirs.fee_sat + 3_000_000);
    assert_eq!(
        bench.save(0, THEIRS, step).unwrap_err(),
        Error::Refused(Invalid::BadCommitmentSignature.into())
    );
    assert!(replicas().all(|index| !has_mark(&bench, index)));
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
fn a_mark_of_the_last_release_says_nothing_of_a_fee_under_the_limit() {
    let mut bench = bench();
    let set = |facts| Operation::Facts { channel: THEIRS, facts };
    // That release left it as it was while this dust came.
    let old_mark = borsh::from_slice(&borsh::to_vec(&(10_000_u64, 0_u64)).unwrap()).unwrap();
    bench.run(0, set(vec![Fact::Fee(old_mark)])).unwrap();
    bench.takes_under_the_whole_fee_rule(Change { ours_sat: 200_000, ..NONE });
    bench.restart_everything();
    assert!(!bench.takes(Change { ours_sat: 400_000, ..NONE }));
}

#[test]
fn received_dust_that_is_settled_hides_no_dust_of_ours() {
    let mut bench = bench();
    // Twice, 170,000 sat come in HTLCs that both sides trim. We settle them as we offer as much, which changes nothing.
    let rounds = [170_000, 340_000].map(|theirs_sat| [Change { theirs_sat, ..NONE }; 2]);
    let is_saved = rounds.concat().into_iter().all(|change| bench.takes(change));
    open_bug::expect_failure("received-dust-hides-ours", || {
        assert!(!is_saved, "340,000 sat of ours are in the fee")
    });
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
            Change { theirs_sat: 400_000, ..NONE }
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

#[test]
fn a_lower_mark_that_arrives_late_wipes_out_no_newer_dust() {
    let mut bench = bench();
    let trimmed = Change { ours_sat: 200_000, ..NONE };
    assert!(bench.takes_apart(THEIRS, NONE, trimmed));
    assert!(bench.takes_apart(THEIRS, Change { offered_sat: 200_000, ..NONE }, trimmed));
    bench.pass_only(|_, _, message| !is_request(message, |request| matches!(request, Request::Facts(_))));
    assert!(bench.takes(NONE));
    bench.wait(10);
    let Body::Request(Request::Facts(lower)) = std::mem::take(&mut bench.held).remove(0).2.body else {
        panic!()
    };
    bench.heal();
    bench.restart_everything();
    assert!(bench.takes(Change { ours_sat: 198_000, ..NONE }));
    bench.run(1, Operation::Facts { channel: THEIRS, facts: lower.facts }).unwrap();
    bench.restart_everything();
    assert!(!bench.takes(Change { ours_sat: 380_000, ..NONE }));
}

impl Bench {
    /// Beside a high fee of the peer's, in payments that both sides trim. Returns the state that they leave.
    fn settles_all_the_dust_that_it_may(&mut self) -> Change {
        let mut idle = Change { theirs_sat: 600_000, paid_sat: 1_000_000, ..NONE };
        assert!(self.takes(idle));
        for _ in 0..12 {
            let dust = Change { ours_sat: 20_000, ..idle };
            if !self.takes_apart(THEIRS, idle, dust) {
                break;
            }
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
    assert!((133_333 - 3 * OUTPUT_SAT..=133_333).contains(&paid_sat), "{paid_sat}");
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
    open_bug::expect_failure("new-writer-forgets-presumed-cost", || assert!(is_saved));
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
        let idle = bench.settles_all_the_dust_that_it_may();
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
    let idle = bench.settles_all_the_dust_that_it_may();
    let ours = Change { theirs_sat: 691_900, htlc_sat: 100_000, ..idle };
    let is_saved = bench.takes_apart(THEIRS, ours, Change { theirs_sat: 700_000, ..idle });
    open_bug::expect_failure("settled-dust-then-incoming", || assert!(is_saved));
}

#[test]
fn a_mark_of_the_last_release_says_nothing_once_the_limits_are_lowered() {
    let mut bench = bench();
    let old_mark = borsh::from_slice(&borsh::to_vec(&(10_000_u64, 0_u64)).unwrap()).unwrap();
    bench.run(0, Operation::Facts { channel: THEIRS, facts: vec![Fact::Fee(old_mark)] }).unwrap();
    bench.takes_under_the_whole_fee_rule(Change { ours_sat: 200_000, ..NONE });
    bench.restart_everything();
    bench.limit_fees_to(190_000);
    let is_saved = bench.takes(Change { ours_sat: 380_000, ..NONE });
    open_bug::expect_failure("old-mark-under-lowered-limits", || assert!(!is_saved));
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
    open_bug::expect_failure("dust-beside-settled-htlc-closes", || assert!(is_saved));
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
    open_bug::expect_failure("old-rate-prices-new-outputs", || assert!(is_saved));
}
