//! The orders in which a node may present its steps, and the history that they leave.

use std::sync::Arc;

use channel::{HistoryRow, Htlc, Invalid, Step};

use crate::fixture::{Channel, counterparty_step};

#[test]
fn each_part_of_a_step_may_come_alone_and_either_side_may_go_first() {
    for (id, holder_first) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut channel = Channel::unopened(id);
        for number in 0..5 {
            let whole = if number == 0 { channel.step() } else { channel.next_step(number as usize) };
            if whole.revocation.is_some() {
                channel.save(Step { revocation: whole.revocation, ..Step::default() });
            }
            let ours = Step { holder: whole.holder, ..Step::default() };
            let theirs = Step { counterparty: whole.counterparty, ..Step::default() };
            let (first, second) = if holder_first { (ours, theirs) } else { (theirs, ours) };
            channel.save(Step { open: whole.open, ..first });
            channel.save(second);
            assert_eq!(channel.state().holder_number(), Some(number));
            assert_eq!(channel.state().counterparty_number(), Some(number));
            assert_eq!(channel.state().revocations.count(), number.saturating_sub(1));
        }
    }
}

#[test]
fn there_is_nothing_to_sign_before_their_first_commitment() {
    let mut channel = Channel::unopened(1);
    channel.save(Step { counterparty: None, ..channel.step() });
    assert_eq!(channel.signers[0].lock_signatures(channel.state()), Err(Invalid::NothingToSign));
}

#[test]
fn repeating_the_newest_step_changes_only_the_sequence() {
    let mut channel = Channel::after(0, &[1, 2, 3]);
    let before = channel.state().clone();
    channel.save(channel.step());
    let after = channel.state();
    assert_eq!((&after.holder, &after.counterparty), (&before.holder, &before.counterparty));
    assert_eq!((after.seq, &after.revocations), (before.seq + 1, &before.revocations));
    assert_eq!(after.history_row(Some(&before)), None);
}

#[test]
fn the_holders_newest_commitment_can_be_replaced() {
    let mut channel = Channel::after(0, &[1]);
    let mut other = channel.peer.state().commitment();
    Arc::make_mut(&mut other.htlcs)[0].cltv_expiry += 1;
    channel.save(channel.holder_step(other.clone()));
    assert_eq!(channel.state().holder.as_ref().unwrap().commitment, other);
}

#[test]
fn every_signed_version_stays_live_until_it_is_revoked() {
    let mut channel = Channel::after(0, &[1]);
    let before = channel.state().clone();
    let step = counterparty_step(&channel.step(), |theirs| {
        Arc::make_mut(&mut theirs.commitment.htlcs)[0].payment_hash.0 = [3; 32]
    });
    let extra = step.counterparty.as_ref().unwrap().commitment.htlcs[0];
    channel.save(step);
    assert_eq!(
        channel.state().history_row(Some(&before)),
        Some(HistoryRow { number: 1, seq: 2, htlcs: vec![extra.past()] })
    );
    for is_live in [true, false] {
        let step = channel.next_step(0);
        channel.save(step);
        assert_eq!(channel.state().live_htlcs().any(|htlc| *htlc == extra), is_live);
    }
}

#[test]
fn history_holds_each_htlc_once_by_the_time_it_is_signed() {
    let mut channel = Channel::after(0, &[]);
    let mut history = Vec::new();
    for (htlcs, added) in [(0, 0), (3, 3), (3, 1), (1, 0), (966, 965), (966, 1), (0, 0)] {
        let (before, step) = (channel.state().clone(), channel.next_step(htlcs));
        channel.save(step);
        let row = channel.state().history_row(Some(&before));
        assert_eq!(row.as_ref().map(|row| row.htlcs.len()), (added > 0).then_some(added));
        history.extend(row.into_iter().flat_map(|row| row.htlcs));
        assert!(channel.state().live_htlcs().map(Htlc::past).all(|htlc| history.contains(&htlc)));
    }
}
