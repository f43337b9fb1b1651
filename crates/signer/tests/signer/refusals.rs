//! Each cause for refusing an update or a revocation.

use std::sync::Arc;

use bitcoin::secp256k1::SecretKey;
use channel::{
    ChannelName, ChannelParams, Commitment, Digest, Direction, HolderCommitment, Invalid, MAX_VERSIONS,
    Revocation, Secret, Signature, Step, Update,
};

use crate::fixture::{Channel, JUNK_POINT, counterparty_step, signers};

#[test]
fn a_channel_opens_exactly_once() {
    let mut channel = Channel::unopened(0);
    channel.refuses(Step { open: None, ..channel.step() }, Invalid::UnknownChannel);
    channel.refuses(Step { open: channel.step().open, ..Step::default() }, Invalid::EmptyStep);
    let opening = channel.update(channel.step());
    for misplaced in [Update { seq: 1, ..opening.clone() }, Update { previous: Digest([1; 32]), ..opening }] {
        assert_eq!(channel.apply(&misplaced), Err(Invalid::OutOfOrder));
    }
    channel.save(channel.step());
    channel.refuses(channel.step(), Invalid::AlreadyOpen);
    channel.refuses(Step::default(), Invalid::EmptyStep);
}

#[test]
fn an_update_follows_the_newest_of_its_own_channel() {
    let mut channel = Channel::after(0, &[1]);
    let step = channel.next_step(1);
    let next = channel.update(step);
    for misplaced in [
        Update { seq: next.seq + 1, ..next.clone() },
        Update { seq: next.seq - 1, ..next.clone() },
        Update { previous: channel.state().previous, ..next.clone() },
        Update { channel: ChannelName::of_first_node(1), ..next.clone() },
    ] {
        assert_eq!(channel.apply(&misplaced), Err(Invalid::OutOfOrder));
    }
}

#[test]
fn bad_parameters() {
    let channel = Channel::unopened(0);
    let refuses = |edit: &dyn Fn(&mut ChannelParams), cause| {
        let mut step = channel.step();
        edit(Arc::make_mut(step.open.as_mut().unwrap()));
        channel.refuses(step, cause);
    };
    refuses(&|params| params.funding.value_sat = u64::MAX, Invalid::FundingTooLarge);
    refuses(&|params| params.holder.to_self_delay = 0, Invalid::NoDelay);
    refuses(&|params| params.counterparty.to_self_delay = 0, Invalid::NoDelay);
    refuses(
        &|params| params.holder.keys = signers(2)[0].basepoints(ChannelName::of_first_node(0)),
        Invalid::ForeignBasepoints,
    );
    refuses(
        &|params| params.holder.keys = signers(1)[0].basepoints(ChannelName::of_first_node(1)),
        Invalid::ForeignBasepoints,
    );
    refuses(
        &|params| params.holder.keys.payment = params.counterparty.keys.payment,
        Invalid::ForeignBasepoints,
    );
    // No commitment without HTLCs uses this point, so only the opening's own check can catch it.
    refuses(&|params| params.counterparty.keys.htlc = JUNK_POINT, Invalid::BadPoint);
}

#[test]
fn numbers_neither_skip_nor_go_back() {
    let channel = Channel::after(0, &[0, 0]);
    for got in [1, 4, u64::MAX] {
        let commitment = Commitment { number: got, ..channel.peer.state().commitment() };
        channel.refuses(channel.holder_step(commitment), Invalid::HolderNumber { got, next: 3 });
        let step = counterparty_step(&channel.step(), |theirs| theirs.commitment.number = got);
        channel.refuses(step, Invalid::CounterpartyNumber { got, next: 3 });
    }
}

#[test]
fn bad_outputs_on_either_side() {
    let mut channel = Channel::after(0, &[]);
    let step = channel.next_step(2);
    let refuses = |edit: &dyn Fn(&mut Commitment), cause: Invalid| {
        channel.refuses(counterparty_step(&step, |theirs| edit(&mut theirs.commitment)), cause.clone());
        let mut holder = step.holder.clone();
        edit(&mut Arc::make_mut(holder.as_mut().unwrap()).commitment);
        channel.refuses(Step { holder, ..Step::default() }, cause);
    };
    refuses(&|c| c.fee_sat += 1, Invalid::ValueNotConserved);
    refuses(&|c| c.to_holder_sat -= 1, Invalid::ValueNotConserved);
    let wrap_around = |c: &mut Commitment| {
        c.to_holder_sat += 1 << 63;
        c.to_counterparty_sat += 1 << 63;
    };
    refuses(&wrap_around, Invalid::ValueNotConserved);
    refuses(&|c| Arc::make_mut(&mut c.htlcs)[0].amount_msat = 329_999, Invalid::Dust);
    refuses(&|c| c.to_counterparty_sat = 329, Invalid::Dust);
    let all_fee = Commitment {
        number: 1,
        to_holder_sat: 0,
        to_counterparty_sat: 0,
        fee_sat: counterparty::FUNDING_SAT,
        htlcs: [].into(),
    };
    refuses(&|c| *c = all_fee.clone(), Invalid::Dust);
    refuses(&|c| Arc::make_mut(&mut c.htlcs)[1].cltv_expiry = 500_000_000, Invalid::ExpiryNotAHeight);
    for direction in [Direction::Offered, Direction::Received] {
        refuses(
            &|c| c.htlcs = vec![channel::Htlc { direction, ..c.htlcs[0] }; 484].into(),
            Invalid::TooManyHtlcs,
        );
    }
}

#[test]
fn bad_signatures() {
    let mut channel = Channel::after(0, &[]);
    let step = channel.next_step(3);
    let refuses = |edit: &dyn Fn(&mut HolderCommitment), cause| {
        let mut step = step.clone();
        edit(Arc::make_mut(step.holder.as_mut().unwrap()));
        channel.refuses(step, cause);
    };
    refuses(&|ours| ours.counterparty_signatures.htlcs.truncate(2), Invalid::SignatureCount);
    refuses(&|ours| ours.counterparty_signatures.htlcs.swap(1, 2), Invalid::BadHtlcSignature { index: 1 });
    refuses(&|ours| ours.counterparty_signatures.htlcs[2].0[40] ^= 1, Invalid::BadHtlcSignature { index: 2 });
    refuses(
        &|ours| Arc::make_mut(&mut ours.commitment.htlcs)[0].payment_hash.0[0] ^= 1,
        Invalid::BadCommitmentSignature,
    );
    for byte in [0, 0xff] {
        refuses(
            &|ours| ours.counterparty_signatures.commitment = Signature([byte; 64]),
            Invalid::BadCommitmentSignature,
        );
    }
    // Valid by consensus, but no node would relay the commitment.
    let high_s = |ours: &mut HolderCommitment| {
        let s = &mut ours.counterparty_signatures.commitment.0[32..];
        s.copy_from_slice(&SecretKey::from_slice(s).unwrap().negate().secret_bytes());
    };
    refuses(&high_s, Invalid::BadCommitmentSignature);
    let for_another_point = channel.peer.state().sign(channel.point(2), channel.peer.state().commitment());
    refuses(&|ours| *ours = (*for_another_point).clone(), Invalid::BadCommitmentSignature);
}

#[test]
fn a_number_is_signed_again_with_the_same_point_and_not_for_ever() {
    let mut channel = Channel::after(0, &[1]);
    let step = channel.step();
    channel
        .refuses(counterparty_step(&step, |theirs| theirs.point = channel.point(0)), Invalid::PointChanged);
    let version = |n: usize| {
        counterparty_step(&step, |theirs| {
            Arc::make_mut(&mut theirs.commitment.htlcs)[0].cltv_expiry += n as u32
        })
    };
    for n in 1..MAX_VERSIONS {
        channel.save(version(n));
    }
    channel.refuses(version(MAX_VERSIONS), Invalid::TooManyVersions);
    channel.save(version(0));
    assert_eq!(channel.state().counterparty.last(), step.counterparty.as_ref());
}

#[test]
fn a_junk_commitment_point() {
    let mut channel = Channel::after(0, &[]);
    let step = counterparty_step(&channel.next_step(0), |theirs| theirs.point = JUNK_POINT);
    let unchecked = channel.apply(&channel.update(step.clone())).unwrap();
    assert_eq!(channel.signers[1].lock_signatures(&unchecked), Err(Invalid::BadPoint));
    channel.refuses(step, Invalid::BadPoint);
}

#[test]
fn bad_revocations_in_a_step() {
    let mut channel = Channel::after(0, &[0]);
    let (step, peer) = (channel.next_step(0), channel.peer.state());
    let revoking = |revocation| Step { revocation: Some(revocation), ..step.clone() };
    channel.refuses(Step { revocation: None, ..step.clone() }, Invalid::NotRevoked { number: 0 });
    channel.refuses(revoking(peer.revocation_of(1)), Invalid::NotRevoked { number: 0 });
    channel.refuses(revoking(peer.revocation_of(2)), Invalid::UnknownCommitment);
    for byte in [0, 1, 0xff] {
        channel
            .refuses(revoking(Revocation { number: 0, secret: Secret([byte; 32]) }), Invalid::SecretOffPoint);
    }
    channel.save(step);

    let alone = |revocation| Step { revocation: Some(revocation), ..Step::default() };
    for number in [0, 1] {
        channel.refuses(alone(Revocation { number, secret: Secret([1; 32]) }), Invalid::SecretOffChain);
    }
    channel.save(alone(peer.revocation_of(1)));
    channel.refuses(alone(peer.revocation_of(2)), Invalid::RevokesNewest);
}

#[test]
fn a_secret_must_fit_the_chain_even_if_it_fits_its_point() {
    let mut channel = Channel::after(0, &[]);
    let stray = Revocation { number: 1, secret: Secret([1; 32]) };
    let step =
        counterparty_step(&channel.next_step(0), |theirs| theirs.point = stray.secret.point().unwrap());
    channel.save(step);
    let step = channel.next_step(0);
    channel.save(Step { holder: None, ..step });
    assert_eq!(channel.state().check_revocation(&stray), Err(Invalid::SecretOffChain));
}

#[test]
fn revocations_as_facts() {
    let channel = Channel::after(0, &[0, 0, 0, 0]);
    let (state, peer) = (channel.state(), channel.peer.state());
    for number in 0..=4 {
        assert_eq!(state.check_revocation(&peer.revocation_of(number)), Ok(()));
        assert!(state.check_revocation(&Revocation { number, secret: Secret([1; 32]) }).is_err());
    }
    assert_eq!(state.check_revocation(&peer.revocation_of(5)), Err(Invalid::UnknownCommitment));
    assert!(state.check_revocation(&peer.revocation_of(u64::MAX)).is_err());
}
