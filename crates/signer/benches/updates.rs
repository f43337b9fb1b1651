//! What one update costs each party, by number of HTLCs.
//!
//! `cargo bench -p quorumwatch-signer`

use bitcoin::ScriptBuf;
use channel::{ChannelName, ChannelState, Digest, Update};
use counterparty::Peer;
use divan::{Bencher, black_box};
use quorumwatch_signer::{Attempt, Seed, Signer};

const HTLCS: [usize; 4] = [0, 2, 10, 966];
const ID: ChannelName = ChannelName::of_first_node(1);

fn main() {
    divan::main();
}

fn signer(replica: u8) -> Signer {
    Signer::new(&Seed([1; 32]), replica, ScriptBuf::new())
}

/// An update with both commitments and a revocation.
struct Case {
    signer: Signer,
    peer: Peer,
    previous: Option<ChannelState>,
    update: Update,
    state: ChannelState,
    attempt: Attempt,
}

impl Case {
    fn new(htlcs: usize) -> Self {
        let (signer, mut previous) = (signer(0), None);
        let mut peer = Peer::named(0, ID, signer.basepoints(ID), true);
        loop {
            let step = peer.state().step(signer.commitment_point(ID, peer.number()));
            let update = Update::after(ID, previous.as_ref(), step);
            let state = ChannelState::apply(previous.as_ref(), &update, update.digest()).unwrap();
            if peer.number() == 5 {
                let attempt = Attempt { channel: ID, update: state.digest, context: Digest::NONE };
                return Self { signer, peer, previous, update, state, attempt };
            }
            previous = Some(state);
            peer.advance(htlcs, 1000);
        }
    }
}

#[divan::bench(args = HTLCS)]
fn digest_and_apply(bencher: Bencher, htlcs: usize) {
    let Case { previous, update, .. } = &Case::new(htlcs);
    bencher.bench(|| ChannelState::apply(previous.as_ref(), update, black_box(update).digest()).unwrap());
}

#[divan::bench]
fn share(bencher: Bencher) {
    let (signer, case) = (signer(4), Case::new(0));
    bencher.bench(|| signer.share(black_box(&case.attempt)));
}

/// By a signer that has not seen the channel.
#[divan::bench(args = HTLCS)]
fn check_and_lock_release(bencher: Bencher, htlcs: usize) {
    let Case { previous, update, state, attempt, .. } = &Case::new(htlcs);
    bencher.with_inputs(|| signer(0)).bench_refs(|signer| {
        signer.check(previous.as_ref(), update, state).unwrap();
        signer.lock_release(attempt, state)
    });
}

#[divan::bench(args = HTLCS)]
fn lock_signatures(bencher: Bencher, htlcs: usize) {
    let Case { signer, state, .. } = &Case::new(htlcs);
    bencher.bench(|| signer.lock_signatures(state).unwrap());
}

#[divan::bench]
fn open_both_locks(bencher: Bencher) {
    let case = Case::new(2);
    let shares = [0, 2, 4].map(|replica| (replica, signer(replica).share(&case.attempt).after_flush()));
    let release = case.signer.lock_release(&case.attempt, &case.state);
    let signatures = case.signer.lock_signatures(&case.state).unwrap();
    bencher.bench(|| signatures.open(&release.open(black_box(shares)).unwrap()).unwrap());
}

#[divan::bench]
fn commitment_point(bencher: Bencher) {
    let signer = signer(0);
    bencher.bench(|| signer.commitment_point(ID, black_box(1000)));
}

#[divan::bench]
fn secret_point(bencher: Bencher) {
    let secret = Case::new(0).peer.state().revocation().secret;
    bencher.bench(|| black_box(secret).point());
}

#[divan::bench(args = HTLCS)]
fn peer_plans(bencher: Bencher, htlcs: usize) {
    let mut peer = Case::new(htlcs).peer;
    bencher.bench_local(|| peer.advance(htlcs, 1000));
}

#[divan::bench(args = HTLCS)]
fn peer_signs(bencher: Bencher, htlcs: usize) {
    let Case { signer, peer, .. } = Case::new(htlcs);
    let (state, point) = (peer.state(), signer.commitment_point(ID, peer.number()));
    bencher.bench(|| state.step(point));
}
