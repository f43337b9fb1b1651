//! Nothing of an answer can be had without three shares of one attempt.

use channel::{ChannelName, Digest, Step};
use quorumwatch_signer::{Attempt, LockedRelease, Receipt, Release, Seed, Share};

use crate::fixture::{Channel, signers};

fn shares(channel: &Channel, attempt: &Attempt, replicas: [u8; 3]) -> [(u8, Share); 3] {
    replicas.map(|replica| (replica, channel.signers[replica as usize].share(attempt).after_flush()))
}

fn locked(channel: &Channel) -> LockedRelease {
    channel.signers[3].lock_release(&channel.attempt(), channel.state())
}

pub fn release(channel: &Channel) -> Release {
    locked(channel).open(shares(channel, &channel.attempt(), [0, 1, 2])).unwrap()
}

#[test]
fn any_three_different_replicas_open_a_release_and_no_two_do() {
    let channel = Channel::after(0, &[1, 2]);
    for replicas @ [a, b, c] in (0..125).map(|n| [n % 5, n / 5 % 5, n / 25]) {
        let opened = locked(&channel).open(shares(&channel, &channel.attempt(), replicas));
        assert_eq!(opened, (a != b && b != c && a != c).then(|| release(&channel)), "{replicas:?}");
    }
}

#[test]
fn two_shares_cannot_be_padded_into_three() {
    let channel = Channel::after(0, &[1]);
    let [first, second, third] = shares(&channel, &channel.attempt(), [0, 1, 2]);
    let locked = locked(&channel);
    for replica in 0..=u8::MAX {
        for padding in [first.1, second.1, Share([0; 32])] {
            assert_eq!(locked.open([first, second, (replica, padding)]), None);
        }
        assert_eq!(locked.open([first, second, (replica, third.1)]).is_some(), replica == 2);
    }
}

#[test]
fn shares_of_different_attempts_do_not_combine() {
    let channel = Channel::after(0, &[1]);
    let attempt = channel.attempt();
    let [first, second, _] = shares(&channel, &attempt, [0, 1, 2]);
    for other in [
        Attempt { channel: ChannelName::of_first_node(1), ..attempt },
        Attempt { update: channel.state().previous, ..attempt },
        Attempt { context: Digest([0; 32]), ..attempt },
    ] {
        let others = shares(&channel, &other, [0, 1, 2]);
        assert_eq!(locked(&channel).open([first, second, others[2]]), None);
        assert_eq!(locked(&channel).open(others), None);
    }
    assert_eq!(
        locked(&channel).open([first, second, (2, signers(2)[2].share(&attempt).after_flush())]),
        None
    );
}

#[test]
fn an_older_attempts_shares_never_open_a_newer_states_release() {
    let (older, newer) = (Channel::after(0, &[1]), Channel::after(0, &[1, 2]));
    let mixed_up = newer.signers[0].lock_release(&older.attempt(), newer.state());
    assert_eq!(mixed_up.open(shares(&older, &older.attempt(), [0, 1, 2])), None);
}

#[test]
fn the_secret_is_always_that_of_the_commitment_before_the_newest() {
    let mut channel = Channel::unopened(0);
    let assert_releases = |channel: &Channel, revoked: Option<u64>, next| {
        let Release { secret, next_point, receipt, .. } = release(channel);
        let point_of = |(number, secret): (u64, channel::Secret)| (number, secret.point().unwrap());
        assert_eq!(secret.map(point_of), revoked.map(|number| (number, channel.point(number))));
        assert_eq!(next_point, channel.point(next));
        assert_eq!(receipt, channel.signers[4].receipt(channel.state()));
    };
    channel.save(Step { holder: None, ..channel.step() });
    assert_releases(&channel, None, 0);
    channel.save(Step { open: None, ..channel.step() });
    assert_releases(&channel, None, 1);
    for number in 1..4 {
        let step = channel.next_step(1);
        channel.save(Step { holder: None, ..step.clone() });
        assert_releases(&channel, u64::checked_sub(number, 2), number);
        channel.save(step);
        assert_releases(&channel, Some(number - 1), number + 1);
    }
}

#[test]
fn signatures_open_only_with_the_release_of_their_update() {
    for htlcs in [0, 2, 966] {
        let channel = Channel::after(1, &[1, htlcs]);
        let locked = channel.signers[1].lock_signatures(channel.state()).unwrap();
        let signatures = locked.open(&release(&channel)).unwrap();
        assert_eq!(channel.peer.state().verify(&signatures), Ok(()));
        assert_eq!(locked.open(&release(&Channel::after(1, &[1]))), None);
        let stranger = Channel { signers: signers(2), ..channel };
        assert_eq!(locked.open(&release(&stranger)), None);
    }
}

#[test]
fn a_caller_gets_no_signature_for_a_commitment_that_was_not_saved() {
    let channel = Channel::after(1, &[1]);
    let mut forged = channel.state().clone();
    std::sync::Arc::make_mut(forged.counterparty.last_mut().unwrap()).commitment.to_holder_sat = 0;
    let locked = channel.signers[1].lock_signatures(&forged).unwrap();
    assert_eq!(locked.open(&release(&channel)), None);

    let (receipt, next_point) = (channel.signers[1].receipt(&forged), channel.point(0));
    let made_up = borsh::to_vec(&(receipt, receipt, None::<u8>, next_point)).unwrap();
    assert_eq!(locked.open(&borsh::from_slice(&made_up).unwrap()), None);
}

#[test]
fn every_signer_locks_the_same_bytes_so_a_key_never_covers_two_messages() {
    let channel = Channel::after(0, &[2]);
    for signer in &channel.signers {
        assert_eq!(signer.lock_release(&channel.attempt(), channel.state()), locked(&channel));
        assert_eq!(
            signer.lock_signatures(channel.state()),
            channel.signers[0].lock_signatures(channel.state())
        );
    }
}

#[test]
fn a_locked_release_hides_its_contents_and_shows_any_damage() {
    let channel = Channel::after(0, &[2]);
    let (bytes, release) = (borsh::to_vec(&locked(&channel)).unwrap(), release(&channel));
    assert!(
        bytes.windows(32).all(|window| window != release.receipt.0 && window != release.secret.unwrap().1.0)
    );
    for index in size_of::<u32>()..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[index] ^= 1;
        let damaged: LockedRelease = borsh::from_slice(&damaged).unwrap();
        assert_eq!(damaged.open(shares(&channel, &channel.attempt(), [0, 1, 2])), None);
    }
}

#[test]
fn secrets_do_not_print() {
    let printed =
        format!("{:?}", (Seed([77; 32]), Share([77; 32]), Receipt([77; 32]), channel::Secret([77; 32])));
    assert!(!printed.contains("77") && !printed.contains("4d"), "{printed}");
}
