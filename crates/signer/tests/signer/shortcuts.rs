//! What a signer remembers or spreads over threads changes none of its answers.

use std::sync::Arc;

use channel::{Cores, Invalid, Step};
use quorumwatch_signer::Signer;

use crate::fixture::{Channel, signers};

fn fresh() -> Signer {
    let [signer, ..] = signers(1);
    signer
}

/// Has the signer remember the next point.
fn lock_release(channel: &Channel) {
    let (attempt, state) = (channel.attempt(), channel.state());
    assert_eq!(channel.signers[0].lock_release(&attempt, state), fresh().lock_release(&attempt, state));
}

#[test]
fn a_remembered_point_passes_the_right_signatures_and_no_others() {
    let mut channel = Channel::after(0, &[]);
    for htlcs in [2, 0, 0, 5] {
        lock_release(&channel);
        let repeat = channel.holder_step(channel.peer.state().commitment());
        channel.save(repeat);
        lock_release(&channel);
        let step = channel.next_step(htlcs);
        let stale = channel.peer.state().sign(channel.point(0), channel.peer.state().commitment());
        channel.refuses(Step { holder: Some(stale), ..step.clone() }, Invalid::BadCommitmentSignature);
        channel.save(step);
    }
}

#[test]
fn every_release_is_right_across_the_end_of_a_run_of_secrets() {
    let mut channel = Channel::after(0, &[]);
    for number in 1..260 {
        let step = channel.next_step(0);
        channel.save(step);
        lock_release(&channel);
        let release = crate::locks::release(&channel);
        assert_eq!(release.secret.unwrap().1.point(), Some(channel.point(number - 1)));
        assert_eq!(release.next_point, channel.point(number + 1));
    }
}

#[test]
fn an_opening_that_was_never_saved_leaves_no_keys_for_its_successor() {
    let mut channel = Channel::unopened(0);
    let mut abandoned = Step { holder: None, ..channel.step() };
    Arc::make_mut(abandoned.open.as_mut().unwrap()).holder.to_self_delay += 1;
    channel.save(abandoned);
    lock_release(&channel);
    channel.saved = None;
    channel.save(channel.step());
}

#[test]
fn several_threads_give_the_same_signatures_and_name_the_first_bad_one() {
    let mut channel = Channel::after(0, &[]);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(3).build().unwrap();
    channel.signers[0] = fresh().with_cores(Cores::new(pool));
    for htlcs in [31, 966] {
        let step = channel.next_step(htlcs);
        let mut spoiled = step.clone();
        Arc::make_mut(spoiled.holder.as_mut().unwrap()).counterparty_signatures.htlcs.swap(17, htlcs - 1);
        channel.refuses(spoiled, Invalid::BadHtlcSignature { index: 17 });
        channel.save(step);
        assert_eq!(
            channel.signers[0].lock_signatures(channel.state()),
            fresh().lock_signatures(channel.state())
        );
    }
}
