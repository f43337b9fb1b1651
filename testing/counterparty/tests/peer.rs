//! The peer's plans, and its transactions under Bitcoin Core's script interpreter.

use std::{collections::HashSet, sync::Arc};

use bitcoin::{ScriptBuf, Transaction};
use channel::{ChannelId, ChannelState, Direction, Invalid, Side, SideSecrets, Update, tx};
use quorumwatch_counterparty::{Peer, Published, State};

fn holder() -> SideSecrets {
    SideSecrets::from_hash(Side::Holder, blake3::Hasher::new().finalize_xof())
}

fn peer(seed: u64) -> Peer {
    Peer::new(seed, ChannelId(5), holder().basepoints(), seed.is_multiple_of(2))
}

/// Twenty HTLCs, half of them expiring at 100 and half at 200.
fn busy_state() -> (Peer, State) {
    let mut peer = peer(1);
    peer.advance(10, 100);
    let state = peer.advance(20, 200);
    (peer, state)
}

fn holders_signatures(state: &State) -> channel::CommitmentSignatures {
    let point = state.revocation().secret.point().unwrap();
    holder().sign_other_commitment(state.params(), point, &state.commitment()).unwrap()
}

fn publish(state: &State) -> Published {
    state.publish(&holders_signatures(state)).unwrap()
}

/// Returns how many different outputs of `parent` were spent.
fn verify_spends(txs: &[Transaction], parent: &Transaction) -> usize {
    for tx in txs {
        tx.verify(|spent| {
            (spent.txid == parent.compute_txid()).then(|| parent.output[spent.vout as usize].clone())
        })
        .unwrap();
    }
    txs.iter().flat_map(|tx| &tx.input).map(|input| input.previous_output).collect::<HashSet<_>>().len()
}

fn claimable(state: &State, height: u32) -> usize {
    let htlcs = state.commitment().htlcs;
    htlcs.iter().filter(|htlc| htlc.direction == Direction::Offered || htlc.cltv_expiry <= height).count()
}

#[test]
fn an_update_resolves_the_oldest_adds_the_newest_or_moves_the_balance() {
    let mut peer = peer(0);
    let opened = peer.state().commitment();
    assert_eq!((opened.to_holder_sat, opened.to_counterparty_sat), (50_000_000 - 702 - 660, 50_000_000));
    assert_ne!(peer.advance(0, 0).commitment().to_holder_sat, opened.to_holder_sat);

    let mut htlcs = |count, expiry| peer.advance(count, expiry).commitment().htlcs;
    let (three, replaced, grown, shrunk) = (htlcs(3, 10), htlcs(3, 11), htlcs(5, 12), htlcs(2, 13));
    assert_eq!((&replaced[..2], replaced[2].cltv_expiry), (&three[1..], 11));
    assert_eq!((&grown[..3], &grown[3..]), (&replaced[..], &shrunk[..]));
    assert!(grown.iter().all(|htlc| (20_000..=40_000).contains(&htlc.amount_sat())));
}

#[test]
fn every_step_keeps_the_channels_rules() {
    for seed in 0..2 {
        let (mut peer, mut saved) = (peer(seed), None);
        for htlcs in [966, 966, 965, 966, 0, 0, 1, 1, 2, 0] {
            let step = peer.state().step(holder().commitment_point(peer.number()));
            let ours = step.holder.as_ref().unwrap();
            let built = holder().own_commitment(peer.params(), &ours.commitment).unwrap();
            assert_eq!(built.verify(peer.params(), &ours.counterparty_signatures), Ok(()));
            let update = Update::after(peer.name(), saved.as_ref(), step);
            let state = ChannelState::apply(saved.as_ref(), &update, update.digest()).unwrap();
            assert_eq!(state.check_revocation(&peer.state().revocation()), Ok(()));
            saved = Some(state);
            peer.advance(htlcs, 500);
        }
    }
}

#[test]
fn a_state_holds_both_sides_htlcs_once_also_when_it_is_read_back() {
    let mut peer = peer(0);
    let mut saved = None;
    for state in [peer.state(), peer.advance(3, 500)] {
        let step = state.step(holder().commitment_point(state.number()));
        let sent = borsh::to_vec(&Update::after(peer.name(), saved.as_ref(), step)).unwrap();
        let update: Update = borsh::from_slice(&sent).unwrap();
        saved = ChannelState::apply(saved.as_ref(), &update, update.digest()).ok();
    }
    let read_back = borsh::from_slice(&borsh::to_vec(&saved).unwrap()).unwrap();
    for ChannelState { holder, counterparty, .. } in [saved, read_back].map(Option::unwrap) {
        assert!(Arc::ptr_eq(&holder.unwrap().commitment.htlcs, &counterparty[1].commitment.htlcs));
    }
}

#[test]
fn no_side_runs_out_of_money() {
    let mut peer = peer(3);
    // Unchecked, 3.6 million payments would wander by about 57 million sat.
    for round in 0..8000 {
        let closing = peer.advance(if round % 2 == 0 { 900 } else { 0 }, 500).closing(&ScriptBuf::new());
        assert!(round % 2 == 0 || closing.to_holder_sat.min(closing.to_counterparty_sat) > 24_000_000);
    }
}

#[test]
fn old_states_are_planned_again_exactly() {
    let mut peer = peer(0);
    let mut states = vec![peer.state()];
    states.extend((0..30).map(|n| peer.advance(n * n % 7, n as u32)));
    for state in states {
        assert_eq!(peer.state_at(state.number()).unwrap().commitment(), state.commitment());
    }
    assert!(peer.state_at(31).is_none());
    assert_eq!(peer.state().next(4, 50).commitment(), peer.advance(4, 50).commitment());
}

#[test]
fn a_revoked_commitment_spends_the_funding() {
    let (mut peer, old) = busy_state();
    let newest = peer.advance(0, 0);
    let cheat = publish(&peer.state_at(old.number()).unwrap());
    assert_eq!(verify_spends(std::slice::from_ref(&cheat.tx), &peer.funding_tx()), 1);
    assert_eq!(tx::commitment_number(peer.params(), &cheat.tx), Some(old.number()));
    assert_eq!(peer.advance(0, 0).verify(&holders_signatures(&newest)), Err(Invalid::BadCommitmentSignature));
}

#[test]
fn second_stage_transactions_alone_and_merged() {
    let (_, state) = busy_state();
    let published = publish(&state);
    for (height, lock_times) in [(99, 1), (100, 2), (200, 3)] {
        for (merged, expected) in [(false, claimable(&state, height)), (true, lock_times)] {
            let txs = published.second_stage(height, merged);
            assert_eq!(txs.len(), expected);
            assert_eq!(verify_spends(&txs, &published.tx), claimable(&state, height));
        }
    }
}

#[test]
fn claims_on_the_holders_commitment() {
    let (_, state) = busy_state();
    let holders = holder().own_commitment(state.params(), &state.commitment()).unwrap();
    for height in [99, 200] {
        let claims = state.claim_from_holder(holders.point, height).unwrap();
        assert_eq!(verify_spends(&claims, &holders.tx), claimable(&state, height));
    }
    assert!(state.commitment().htlcs.iter().all(|htlc| state.preimage(&htlc.payment_hash).is_some()));
}
