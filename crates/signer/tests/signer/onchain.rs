//! What the on-chain calls refuse, and where their money goes. The claims crate has them mined.

use bitcoin::{Amount, OutPoint, Transaction};
use channel::{Direction, Preimage, Side, tx::CommitmentTx};
use quorumwatch_signer::SignError;
use quorumwatch_signer::onchain::{Basis, ClaimError, FeeCoin, HtlcClaim, Lock, Payment, Swept};

use crate::fixture::{Channel, signers, sweep_script};

fn payment(fee_sat: u64) -> Payment {
    let coin = FeeCoin { value: Amount::from_sat(10_000), outpoint: OutPoint::null() };
    Payment { fee: Amount::from_sat(fee_sat), coins: vec![coin] }
}

fn paid(transaction: &Transaction) -> Vec<(u64, &bitcoin::Script)> {
    transaction
        .output
        .iter()
        .map(|output| (output.value.to_sat(), output.script_pubkey.as_script()))
        .collect()
}

#[test]
fn the_fee_wallet_is_the_same_on_every_replica_and_pinned_to_the_seed() {
    let [first, others @ ..] = signers(1);
    assert!(others.iter().all(|other| other.fee_script() == first.fee_script()));
    assert_ne!(signers(2)[0].fee_script(), first.fee_script());
    // If this changes, an upgrade strands every reserve.
    assert_eq!(first.fee_script().to_hex_string(), "0014b40e9a5a51410c81efbe72a4f10bc9325ceae682");
}

#[test]
fn an_anchor_child_needs_the_certificate_of_that_very_state() {
    let mut channel = Channel::after(1, &[0]);
    let (old, certificate) = (channel.state().clone(), channel.certificate());
    let step = channel.next_step(0);
    channel.save(step);
    let signer = &channel.signers[0];
    let refused = signer.sign_commitment_with_child(&old, &channel.certificate(), &payment(1000));
    assert_eq!(refused, Err(SignError::OtherState.into()));

    let [_, child] = signer.sign_commitment_with_child(&old, &certificate, &payment(1000)).unwrap();
    assert_eq!(paid(&child), [(9_330, signer.fee_script())]);
    assert_eq!(
        signer.sign_commitment_with_child(&old, &certificate, &payment(10_100)),
        Err(ClaimError::Dust)
    );
}

#[test]
fn an_htlc_transaction_needs_the_right_preimage_and_one_lock_time() {
    let channel = Channel::after(1, &[10]);
    let (signer, state, planned) = (&channel.signers[0], channel.state(), channel.peer.state());
    let built =
        CommitmentTx::build(&state.params, Side::Holder, channel.point(1), &planned.commitment()).unwrap();
    let find = |direction| built.htlcs.iter().find(|output| output.htlc.direction == direction).unwrap();
    let (offered, received) = (find(Direction::Offered), find(Direction::Received));
    let timeout = HtlcClaim { vout: offered.vout, preimage: None };
    let success = HtlcClaim { vout: received.vout, preimage: planned.preimage(&received.htlc.payment_hash) };
    let sign = |claims: &[HtlcClaim]| signer.sign_htlc_claims(state, claims, &payment(1000));

    let delayed = built.to_local_script.to_p2wsh();
    assert_eq!(
        paid(&sign(&[success]).unwrap()),
        [(received.htlc.amount_sat(), &*delayed), (9_000, signer.fee_script())]
    );
    assert_eq!(sign(&[success, timeout]), Err(ClaimError::MixedLockTimes));
    for wrong in [
        HtlcClaim { preimage: None, ..success },
        HtlcClaim { preimage: Some(Preimage([0; 32])), ..success },
        HtlcClaim { preimage: planned.preimage(&offered.htlc.payment_hash), ..timeout },
        HtlcClaim { vout: 0, ..timeout },
    ] {
        assert_eq!(sign(&[wrong]), Err(ClaimError::NoPath));
    }
}

#[test]
fn a_sweep_pays_only_the_operator_and_opens_only_what_its_basis_allows() {
    let channel = Channel::after(1, &[2]);
    let (state, htlc) = (channel.state(), channel.peer.state().commitment().htlcs[0].past());
    let sign = |basis, lock, fee_sat| {
        let swept = Swept { outpoint: OutPoint::null(), value: Amount::from_sat(10_000), lock };
        let payment = Payment { coins: Vec::new(), ..payment(fee_sat) };
        channel.signers[0].sign_sweep((state.id, &state.params), basis, &[swept], payment.fee, None)
    };
    assert_eq!(paid(&sign(Basis::Unknown, Lock::ToRemote, 1000).unwrap()), [(9_000, &*sweep_script())]);
    assert_eq!(sign(Basis::Unknown, Lock::ToRemote, 9_900), Err(ClaimError::Dust));
    assert_eq!(sign(Basis::Unknown, Lock::ToRemote, 20_000), Err(ClaimError::Dust));

    let unrevoked = Basis::Counterparty { point: state.counterparty[0].point };
    for (basis, lock) in [
        (Basis::Unknown, Lock::ToLocal),
        (unrevoked, Lock::ToLocal),
        (unrevoked, Lock::Htlc(htlc, Some(Preimage([0; 32])))),
        (Basis::Holder { number: 1 }, Lock::Htlc(htlc, None)),
    ] {
        assert_eq!(sign(basis, lock, 1000), Err(ClaimError::NoPath), "{basis:?} {lock:?}");
    }
}
