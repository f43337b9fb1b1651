//! A peer that uses the mempool against us. Its signatures are fake, so the chain must not check scripts.

use bitcoin::absolute::LockTime;
use bitcoin::hashes::Hash;
use bitcoin::transaction::Version;
use bitcoin::{Amount, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Txid, Witness};
use channel::tx::{self, CommitmentTx};
use channel::{ChannelName, Commitment, Preimage, Side};
use quorumwatch_claims::Reserve;
use simchain::Chain;

use crate::world::World;

const COIN_SAT: u64 = 50_000_000;
const DUST_SAT: u64 = 330;

pub fn world() -> World {
    World::on(Chain::without_script_checks(), &[Reserve::COIN_SAT; 60])
}

/// An output that the peer spends, with the preimage that it has to show.
#[derive(Clone, Copy)]
pub struct Target {
    pub outpoint: OutPoint,
    pub sat: u64,
    pub preimage: Option<Preimage>,
}

fn script() -> ScriptBuf {
    ScriptBuf::from_bytes(vec![0x51])
}

fn new_coin(world: &mut World) -> Target {
    let outpoint =
        OutPoint::new(Txid::hash(&world.now.as_nanos().to_le_bytes()), world.chain.coins().count() as u32);
    world.mint(outpoint, TxOut { value: Amount::from_sat(COIN_SAT), script_pubkey: script().to_p2wsh() });
    Target { outpoint, sat: COIN_SAT, preimage: None }
}

/// Each output past the first pads it by 43 vB.
pub fn spending(targets: &[Target], fee_sat: u64, outputs: u64) -> Transaction {
    let input = |target: &Target| {
        let shown = target.preimage.map_or(Vec::new(), |preimage| preimage.0.to_vec());
        let witness = Witness::from_slice(&[vec![1; 72], shown, script().into_bytes()]);
        TxIn { previous_output: target.outpoint, sequence: Sequence::ZERO, witness, ..TxIn::default() }
    };
    let pay = |sat| TxOut { value: Amount::from_sat(sat), script_pubkey: script().to_p2wsh() };
    let mut output = vec![pay(DUST_SAT); outputs as usize];
    output[0] =
        pay(targets.iter().map(|target| target.sat).sum::<u64>() - fee_sat - DUST_SAT * (outputs - 1));
    let input = targets.iter().map(input).collect();
    Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input, output }
}

/// Its last input is a coin of the peer's own, through which it can be withdrawn.
pub fn claim(world: &mut World, targets: &[Target], fee_sat: u64, outputs: u64) -> Transaction {
    spending(&[targets, &[new_coin(world)]].concat(), fee_sat, outputs)
}

/// What the mempool's spender of an output pays.
fn waiting_fee(world: &World, outpoint: OutPoint) -> Option<u64> {
    let entry = world.chain.mempool_entry(world.chain.mempool_spender(outpoint)?)?;
    Some(entry.fees.base.to_sat())
}

/// Replaces whatever spends the target, and withdraws the replacement after so long.
pub fn cycle(world: &mut World, target: Target, milliseconds: u64) {
    let fee_sat = waiting_fee(world, target.outpoint).unwrap() + 200;
    let rival = claim(world, &[target], fee_sat, 1);
    world.chain.broadcast(std::slice::from_ref(&rival)).unwrap();
    world.wait(milliseconds);
    world.chain.broadcast(&[withdrawal(&rival, fee_sat + 200)]).unwrap();
}

/// Replaces a [`claim`], and leaves its targets unspent.
pub fn withdrawal(claim: &Transaction, fee_sat: u64) -> Transaction {
    let outpoint = claim.input.last().unwrap().previous_output;
    spending(&[Target { outpoint, sat: COIN_SAT, preimage: None }], fee_sat, 1)
}

/// Their commitment with these contents, which must be the last that we signed.
pub fn commitment(world: &World, id: ChannelName, commitment: &Commitment) -> Transaction {
    let state = world.state(id);
    let point = state.revocation().secret.point().unwrap();
    let built = CommitmentTx::build(state.params(), Side::Counterparty, point, commitment).unwrap();
    state.spend_funding(built.tx, &world.remotes[&id].signatures.last().unwrap().commitment).unwrap()
}

/// Children on the peer's anchor of either side's commitment, which together have about this size and fee.
pub fn children(
    world: &mut World,
    id: ChannelName,
    parent: &Transaction,
    vb: u64,
    fee_sat: u64,
) -> [Transaction; 2] {
    let script = tx::anchor_script(world.state(id).params(), Side::Counterparty).to_p2wsh();
    let vout = parent.output.iter().position(|output| output.script_pubkey == script).unwrap() as u32;
    let anchor =
        Target { outpoint: OutPoint::new(parent.compute_txid(), vout), sat: DUST_SAT, preimage: None };
    let outputs = (vb - 220) / 2 / 43;
    let first = claim(world, &[anchor], fee_sat / 2, outputs);
    let outpoint = OutPoint::new(first.compute_txid(), 0);
    let change = Target { outpoint, sat: first.output[0].value.to_sat(), preimage: None };
    [first, spending(&[change], fee_sat / 2, outputs)]
}
