//! Forced and cooperative closes, checked by Bitcoin Core's script interpreter.

use bitcoin::ScriptBuf;
use channel::{ChannelParams, ChannelState, Closing, Digest, Invalid, NodeId, Step, Update, tx};
use quorumwatch_signer::{MAX_CLOSING_FEE_SAT, SignError};

use crate::fixture::{Channel, assert_spends, signers, sweep_script};

fn sign(channel: &Channel, edit: impl FnOnce(&mut Closing)) -> Result<(), SignError> {
    let mut closing = channel.peer.state().closing(&sweep_script());
    edit(&mut closing);
    let signature = channel.signers[2].sign_closing(channel.state(), &channel.certificate(), &closing)?;
    let signed = channel.peer.state().closing_tx(&closing, &signature).unwrap();
    assert_spends(&signed, channel.peer.funding_output());
    assert_eq!(tx::commitment_number(channel.peer.params(), &signed), None);
    Ok(())
}

#[test]
fn the_holders_commitment_spends_the_funding_and_pays_its_stated_fee() {
    for (id, htlcs) in [(0, 0), (1, 0), (2, 2), (3, 10), (4, 966)] {
        let channel = Channel::after(id, &[1, htlcs]);
        let signed =
            channel.signers[1].sign_holder_commitment(channel.state(), &channel.certificate()).unwrap();
        assert_spends(&signed, channel.peer.funding_output());
        assert_eq!(tx::commitment_number(channel.peer.params(), &signed), Some(2));
        let paid_out: u64 = signed.output.iter().map(|output| output.value.to_sat()).sum();
        assert_eq!(counterparty::FUNDING_SAT - paid_out, channel.peer.state().commitment().fee_sat);
    }
}

#[test]
fn nothing_closes_before_the_counterparty_has_signed() {
    let mut channel = Channel::unopened(0);
    channel.save(Step { holder: None, ..channel.step() });
    let forced = channel.signers[0].sign_holder_commitment(channel.state(), &channel.certificate());
    assert_eq!(forced, Err(SignError::NoHolderCommitment));
    assert_eq!(sign(&channel, |_| ()), Err(SignError::NoHolderCommitment));
}

#[test]
fn a_cooperative_close_waits_for_both_sides_htlcs() {
    for holder_first in [false, true] {
        let mut channel = Channel::after(0, &[2]);
        let step = channel.next_step(0);
        let half = step.clone();
        channel.save(if holder_first {
            Step { counterparty: None, ..half }
        } else {
            Step { holder: None, ..half }
        });
        assert_eq!(sign(&channel, |_| ()), Err(SignError::PendingHtlcs));
        channel.save(step);
        assert_eq!(sign(&channel, |_| ()), Ok(()));
    }
}

#[test]
fn a_cooperative_close_pays_the_holder_its_balance_at_the_sweep_address() {
    for id in [0, 1] {
        let channel = Channel::after(id, &[2, 0]);
        assert_eq!(sign(&channel, |_| ()), Ok(()));
        assert_eq!(
            sign(&channel, |c| c.holder_script = c.counterparty_script.clone()),
            Err(SignError::WrongDestination)
        );
        assert_eq!(sign(&channel, |c| c.to_counterparty_sat = u64::MAX), Err(SignError::Overspends));
        let shift_one_sat = |c: &mut Closing| {
            c.to_holder_sat -= 1;
            c.to_counterparty_sat += 1;
        };
        assert_eq!(sign(&channel, shift_one_sat), Err(SignError::Underpays));
        assert!(sign(&channel, |c| c.to_holder_sat = 0).is_err());
    }
}

#[test]
fn only_the_funder_pays_the_closing_fee_and_the_holder_no_more_than_the_limit() {
    let paying = |fee_sat| {
        move |c: &mut Closing| c.to_holder_sat = counterparty::FUNDING_SAT - c.to_counterparty_sat - fee_sat
    };
    let (funder, limit_sat) = (Channel::after(0, &[]), MAX_CLOSING_FEE_SAT);
    assert_eq!(sign(&funder, paying(limit_sat)), Ok(()));
    assert_eq!(
        sign(&funder, paying(limit_sat + 1)),
        Err(SignError::FeeTooHigh { fee_sat: limit_sat + 1, limit_sat })
    );

    let fundee = Channel::after(1, &[]);
    assert_eq!(sign(&fundee, |c| c.to_holder_sat -= 1), Err(SignError::Underpays));
    assert_eq!(sign(&fundee, |c| c.to_counterparty_sat -= 2 * limit_sat), Ok(()));
}

fn opened_to_close_to(script: &[u8], allowed: &[NodeId]) -> Channel {
    let mut channel = Channel::unopened(0);
    channel.peer = channel.peer.closing_to(&ScriptBuf::from(script.to_vec()));
    channel.signers = signers(1).map(|one| one.with_close_script_nodes(allowed.iter().copied().collect()));
    channel.save(channel.step());
    channel
}

#[test]
fn a_close_script_counts_only_for_its_channel_and_a_node_that_is_allowed() {
    let (own, other) = ([&[0, 20][..], &[1; 20]].concat(), [&[0, 20][..], &[2; 20]].concat());
    let to = |channel: &Channel, script: &[u8]| sign(channel, |c| c.holder_script = script.to_vec());
    for allowed in [&[][..], &[NodeId::named("paris")]] {
        let channel = opened_to_close_to(&own, allowed);
        assert_eq!(to(&channel, &own), Err(SignError::WrongDestination));
        assert_eq!(sign(&channel, |_| ()), Ok(()));
    }
    let channel = opened_to_close_to(&own, &[NodeId::FIRST]);
    assert_eq!((to(&channel, &own), sign(&channel, |_| ())), (Ok(()), Ok(())));
    assert_eq!(to(&channel, &other), Err(SignError::WrongDestination));
    assert!(sign(&channel, |c| (c.holder_script, c.to_holder_sat) = (own.clone(), 1_000)).is_err());

    // Anyone can spend an output with no script.
    let channel = opened_to_close_to(&[], &[NodeId::FIRST]);
    assert_eq!([to(&channel, &[]), to(&channel, &own)], [const { Err(SignError::WrongDestination) }; 2]);
}

#[test]
fn a_close_script_has_a_bound_and_leaves_the_bytes_of_other_channels_alone() {
    let opening = |length: usize| {
        let mut channel = Channel::unopened(0);
        channel.peer = channel.peer.closing_to(&ScriptBuf::from(vec![7; length]));
        let update = Update::after(channel.peer.name(), None, channel.step());
        ChannelState::apply(None, &update, Digest::NONE).map(|state| borsh::to_vec(&state.params).unwrap())
    };
    assert_eq!(opening(43), Err(Invalid::CloseScriptTooLong));
    let (without, with) = (opening(0).unwrap(), opening(42).unwrap());
    // The funding, the funder and two parties, as in release 0.6.0.
    assert_eq!(without.len(), 42 + 1 + 2 * (5 * 33 + 2));
    assert_eq!(borsh::from_slice::<ChannelParams>(&with).unwrap().close_script, [7; 42]);
}
