//! Only three replicas' votes for this very state unlock a spend of the funding output.

use channel::{ChannelState, Digest};
use quorumwatch_signer::{Certificate, SignError};

use crate::fixture::{Channel, signers, sweep_script};

#[track_caller]
fn assert_refused(channel: &Channel, state: &ChannelState, certificate: &Certificate, cause: SignError) {
    let closing = channel.peer.state().closing(&sweep_script());
    for signer in &channel.signers {
        assert_eq!(signer.verify_certificate(certificate, state), Err(cause.clone()));
        assert_eq!(signer.sign_holder_commitment(state, certificate), Err(cause.clone()));
        assert_eq!(signer.sign_closing(state, certificate, &closing), Err(cause.clone()));
    }
}

#[test]
fn every_signer_accepts_a_certificate_whether_or_not_it_voted() {
    let channel = Channel::after(0, &[0]);
    for signer in &channel.signers {
        assert_eq!(signer.verify_certificate(&channel.certificate(), channel.state()), Ok(()));
    }
}

#[test]
fn the_signer_of_a_recovery_signs_no_close() {
    let mut channel = Channel::after(0, &[0]);
    let certificate = channel.certificate();
    channel.signers = channel.signers.map(|signer| signer.that_takes_no_certificate());
    assert_refused(&channel, channel.state(), &certificate, SignError::ForgedVote);
}

#[test]
fn bad_votes() {
    let channel = Channel::after(0, &[0]);
    for index in 0..3 {
        let refuses = |edit: &dyn Fn(&mut Certificate), cause| {
            let mut certificate = channel.certificate();
            edit(&mut certificate);
            assert_refused(&channel, channel.state(), &certificate, cause);
        };
        let other = (index + 1) % 3;
        refuses(&|c| c.votes[index] = c.votes[other], SignError::NoMajority);
        refuses(&|c| c.votes[index].0 = 5, SignError::NoMajority);
        refuses(&|c| c.votes[index] = (1, c.votes[other].1), SignError::ForgedVote);
        refuses(&|c| c.votes[index].1.0[31] ^= 1, SignError::ForgedVote);
        refuses(
            &|c| c.votes[index] = (1, signers(2)[1].vote(&c.motion).after_flush()),
            SignError::ForgedVote,
        );
        let from_another_ballot = |c: &mut Certificate| {
            let mut motion = c.motion;
            motion.context = Digest([0; 32]);
            c.votes[index] = (1, channel.signers[1].vote(&motion).after_flush());
        };
        refuses(&from_another_ballot, SignError::ForgedVote);
    }
}

#[test]
fn a_certificate_is_for_one_state_of_one_channel() {
    let channel = Channel::after(0, &[0, 0]);
    let revoked = Channel::after(0, &[0]).state().clone();
    let revoked_in_disguise = ChannelState { holder: revoked.holder.clone(), ..channel.state().clone() };
    let other_channel = Channel::after(2, &[0, 0]).state().clone();
    for state in [revoked, revoked_in_disguise, other_channel] {
        let mut certificate = channel.certificate();
        assert_refused(&channel, &state, &certificate, SignError::OtherState);
        certificate.motion.state = Digest::of(&state);
        assert_refused(&channel, &state, &certificate, SignError::ForgedVote);
    }
}
