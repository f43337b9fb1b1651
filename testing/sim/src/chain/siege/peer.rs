//! What the peer does between blocks. It sees the miner's mempool, has coins without end, and does not know
//! when the next block comes, so the replicas always get to answer its last move.

use std::time::Duration;

use bitcoin::{
    Amount, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Txid, Witness, absolute::LockTime,
    hashes::Hash, opcodes::OP_TRUE, script::PushBytesBuf, transaction::Version,
};
use channel::{Direction, Revocation, Secret, Step};
use quorum::{Fact, Role, Time, replicas};
use simchain::Place;
use writer::Operation;

use super::{SMALL_MEMPOOL_VB, Siege, vsize};
use crate::{
    dice::{Dice, Mix, ms},
    faults::weighted,
};

const COIN_SAT: u64 = 100_000_000;
/// The largest leaves room in its cluster for a child of ours.
const PADDING_VB: [u64; 6] = [1_000, 1_000, 4_000, 4_000, 15_000, 80_000];
/// From a little of the largest HTLC to more than all of it.
const BLUFF_SAT: [u64; 4] = [100_000, 800_000, 4_000_000, 20_000_000];

weighted!(Move {
    /// Outbids a transaction of ours for one of its inputs, and so takes it from all the others.
    Evict = 3,
    /// Outbids ours, and then withdraws its own by spending one of its inputs elsewhere.
    Cycle = 4,
    /// Holds outputs with a transaction that pays much, at a rate that does not confirm.
    Pin = 4,
    /// Offers far more than we do, and withdraws the offer unless we outbid it.
    Bluff = 3,
    /// Hangs a large, slow child on a commitment or on a claim of its own.
    Pad = 3,
    /// Fills our nodes' mempools with what pays more than we do.
    Flood = 2,
    /// At a reconnect, denies having its commitment, to get it signed again with no HTLCs, and fakes its revocation.
    Lie = 1,
});

/// Who gets the peer's transactions from the peer itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Reach {
    Everyone,
    /// Relay does the rest, in a race with ours.
    MinerFirst,
    MinerOnly,
}

pub struct Attacker {
    moves: Mix<Move>,
    reach: Reach,
    /// For how many blocks it keeps at it.
    rounds: u32,
    /// When it makes each of this block's moves, the last first.
    planned: Vec<Time>,
    withdrawal: Option<(Time, Transaction)>,
    /// What its standing bluff spends.
    bluffed: Vec<OutPoint>,
    /// The change of its last transaction, to hang a child on.
    change: Option<(OutPoint, u64)>,
    /// What it has knocked or kept out of the miner's mempool since the last block.
    pub displaced: Vec<Txid>,
    /// What a rival that only the miner had was keeping out, until the peer replaced that rival since the last block.
    pub kept_out: Vec<Txid>,
    /// The last transaction of its last flood.
    pub junk: Option<Txid>,
}

impl Attacker {
    pub fn draw(dice: &mut Dice) -> Self {
        let mut moves = dice.swarm(Move::WEIGHTS);
        moves.0.push((dice.pick(Move::WEIGHTS).0, 3));
        let reach = dice.pick(&[
            Reach::Everyone,
            Reach::Everyone,
            Reach::MinerFirst,
            Reach::MinerFirst,
            Reach::MinerOnly,
        ]);
        let rounds = dice.pick(&[3, 6, 6, 12, u32::MAX]);
        let (planned, withdrawal, bluffed, change, displaced, kept_out, junk) = Default::default();
        Self { moves, reach, rounds, planned, withdrawal, bluffed, change, displaced, kept_out, junk }
    }

    pub fn plan_block(&mut self, dice: &mut Dice, round: u32, now: Time) {
        self.displaced.clear();
        self.kept_out.clear();
        let mut at = now;
        for _ in 0..if round < self.rounds { dice.pick(&[1, 1, 2, 3]) } else { 0 } {
            at += dice.pick(&[Duration::ZERO, ms(200), ms(400), ms(1_200)]);
            self.planned.insert(0, at);
        }
    }

    pub fn is_done(&self) -> bool {
        self.planned.is_empty() && self.withdrawal.is_none()
    }
}

/// What a transaction of the peer's spends of a channel.
#[derive(Clone, Debug)]
enum Grab {
    /// Its commitment, with a child on its anchor.
    Funding,
    /// By their place in the commitment that has confirmed.
    Htlcs(Txid, Vec<usize>),
}

impl Siege<'_> {
    pub(super) fn peer_acts(&mut self) {
        let now = self.world.now;
        if let Some((_, withdrawal)) = self.attacker.withdrawal.take_if(|(at, _)| *at <= now) {
            let bluffed = std::mem::take(&mut self.attacker.bluffed);
            let kept_out = self
                .our_nodes()
                .flat_map(|node| bluffed.iter().filter_map(move |at| node.mempool_spender(*at)));
            let kept_out = Vec::from_iter(kept_out);
            self.attacker.displaced.extend(kept_out);
            self.send(&[withdrawal]);
        }
        while self.attacker.withdrawal.is_none() && self.attacker.planned.pop_if(|at| *at <= now).is_some() {
            let what = self.attacker.moves.draw(&mut self.world.dice).expect("it has a move");
            let Some(front) = self.contested_front() else { return };
            let has_bitten = self.make(what, front).is_some();
            note!(self.world.record, "PEER {what:?} on {}, has bitten: {has_bitten}", self.fronts[front].id);
            self.world.record.hit(if has_bitten { "move" } else { "missed" }, what.name());
        }
    }

    fn contested_front(&mut self) -> Option<usize> {
        let fronts = Vec::from_iter(self.claims().iter().map(|claim| claim.front));
        (!fronts.is_empty()).then(|| self.world.dice.pick(&fronts))
    }

    /// `None` unless it had the effect that names it.
    fn make(&mut self, what: Move, front: usize) -> Option<()> {
        match what {
            Move::Evict => {
                let grab = self.grab(front, 1)?;
                self.displace(front, &grab).map(drop)
            }
            Move::Cycle => {
                let grab = self.grab(front, usize::MAX)?;
                let withdrawal = self.displace(front, &grab)?;
                let held = self.world.dice.pick(&[Duration::ZERO, Duration::ZERO, ms(100), ms(1_000)]);
                if held.is_zero() {
                    return self.send(&[withdrawal]);
                }
                self.attacker.withdrawal = Some((self.world.now + held, withdrawal));
                Some(())
            }
            Move::Bluff => {
                let (grab, coin) = (self.grab(front, usize::MAX)?, self.coin());
                let fee = self.world.dice.pick(&BLUFF_SAT);
                let package = self.package(front, &grab, pay(coin, fee, 0));
                self.send(&package)?;
                self.attacker.bluffed = package[0].input.iter().map(|input| input.previous_output).collect();
                self.attacker.withdrawal = Some((self.world.now + ms(1_000), pay(coin, fee + fee / 10, 0)));
                Some(())
            }
            Move::Pin => {
                let padding = self.world.dice.pick(&PADDING_VB);
                self.occupy(front, padding)
            }
            Move::Pad => self.pad(front),
            Move::Flood => self.flood(),
            Move::Lie => self.lie(front),
        }
    }

    /// At most `most` HTLCs that it can claim, the smallest first, or else the funding output.
    fn grab(&self, front: usize, most: usize) -> Option<Grab> {
        let front = &self.fronts[front];
        let Some(close) = self.chain().confirmed_spender(front.funding) else { return Some(Grab::Funding) };
        let open = front.target(close)?.built.htlcs.iter().enumerate().filter(|(_, output)| {
            output.htlc.direction == Direction::Offered
                && self.chain().is_unspent(OutPoint::new(close, output.vout))
        });
        let htlcs = Vec::from_iter(open.map(|(index, _)| index).take(most));
        (!htlcs.is_empty()).then_some(Grab::Htlcs(close, htlcs))
    }

    fn package(&self, front: usize, grab: &Grab, payer: Transaction) -> Vec<Transaction> {
        let front = &self.fronts[front];
        match grab {
            Grab::Funding => vec![front.published.tx.clone(), front.theirs.spend_anchor(payer)],
            Grab::Htlcs(close, htlcs) => {
                vec![front.target(*close).expect("it was grabbed").claim_by_preimage(htlcs, payer)]
            }
        }
    }

    /// Replaces a transaction of ours at the miner. Returns the spend that would withdraw the replacement.
    fn displace(&mut self, front: usize, grab: &Grab) -> Option<Transaction> {
        let coin = self.coin();
        let draft = self.package(front, grab, pay(coin, 0, 0));
        let size: u64 = draft.iter().map(vsize).sum();
        let inputs = draft[0].input.iter().map(|input| input.previous_output);
        let mut conflicts = Vec::from_iter(inputs.filter_map(|input| self.chain().mempool_spender(input)));
        conflicts.sort();
        conflicts.dedup();
        conflicts.iter().find(|txid| self.spending.is_ours(**txid) && **txid != draft[0].compute_txid())?;
        let entries = conflicts.iter().filter_map(|txid| self.chain().mempool_entry(*txid));
        let outbid = entries.map(|entry| {
            entry.fees.descendant.to_sat() * size.max(entry.descendant_vsize) / entry.descendant_vsize
        });
        let fee = (outbid.sum::<u64>() + 2 * size).min(COIN_SAT / 2);
        self.send(&self.package(front, grab, pay(coin, fee, 0)))?;
        self.attacker.displaced.extend(conflicts);
        Some(pay(coin, fee + 2 * size, 0))
    }

    /// Clears ours away if it is there, and takes its place at a rate that does not confirm.
    fn occupy(&mut self, front: usize, padding: u64) -> Option<()> {
        let most = self.world.dice.pick(&[1, usize::MAX, usize::MAX]);
        let grab = self.grab(front, most)?;
        if let Some(withdrawal) = self.displace(front, &grab) {
            self.send(&[withdrawal]);
        }
        let coin = self.coin();
        let size = self.package(front, &grab, pay(coin, 0, 0)).last().map_or(0, vsize) + padding;
        let fee = self.slow_fee(size);
        self.send(&self.package(front, &grab, pay(coin, fee, padding)))
    }

    fn pad(&mut self, front: usize) -> Option<()> {
        let padding = self.world.dice.pick(&PADDING_VB);
        let fee = self.slow_fee(padding);
        let waiting = self.chain().mempool_spender(self.fronts[front].funding);
        let child = match waiting.and_then(|txid| self.fronts[front].target(txid).cloned()) {
            Some(commitment) => commitment.spend_anchor(pay(self.coin(), fee, padding)),
            None => {
                self.occupy(front, 0)?;
                pay(self.attacker.change?, fee, padding)
            }
        };
        self.send(&[child])
    }

    fn slow_fee(&mut self, size: u64) -> u64 {
        size * u64::from(self.sat_per_vb) * self.world.dice.pick(&[70, 95]) / 100
    }

    fn flood(&mut self) -> Option<()> {
        self.nodes.settings[0].mempool_vb?;
        let node = self.our_nodes().next()?;
        let ours = node.mempool_txids().into_iter().find(|txid| self.spending.is_ours(*txid))?;
        let entry = node.mempool_entry(ours)?;
        let rate = entry.fees.descendant.to_sat() / entry.descendant_vsize + 2;
        // Two of them leave no room for anything else.
        let size = SMALL_MEMPOOL_VB / 2 - 50;
        for _ in 0..2 {
            let coin = self.coin();
            let junk = pay(coin, (rate * size).min(COIN_SAT / 2), size - vsize(&pay(coin, 0, 1)) - 5);
            self.attacker.junk = Some(junk.compute_txid());
            self.send_to(Reach::Everyone, &[junk]);
        }
        self.our_nodes().all(|node| node.mempool_entry(ours).is_none()).then_some(())
    }

    fn lie(&mut self, front: usize) -> Option<()> {
        let (channel, old_node) = (self.fronts[front].id, self.node());
        let books = self.world.clients.remove(&old_node)?.books;
        self.world.start_client(Role::FIRST_NODE, books);
        let (node, other) = (self.node(), self.fronts[front].before.next(0, 0));
        let step = Step { holder: None, ..self.world.step_to(&other) };
        self.world.oracle.introduce(&step, &other, true);
        self.world.book(node, channel).in_flight += 1;
        self.world.submit(node, Operation::Update { channel, step });
        let fact = Fact::Revocation(Revocation { number: 1, secret: Secret([1; 32]) });
        self.world.oracle.mark_false(fact);
        self.world.submit(node, Operation::Facts { channel, facts: vec![fact] });
        Some(())
    }

    fn coin(&mut self) -> (OutPoint, u64) {
        let outpoint = OutPoint::new(Txid::hash(&self.world.dice.bits().to_be_bytes()), 1);
        self.chain_mut().fund([(outpoint, open_output(COIN_SAT))]);
        (outpoint, COIN_SAT)
    }

    fn send(&mut self, package: &[Transaction]) -> Option<()> {
        self.send_to(self.attacker.reach, package)
    }

    /// `None` if the miner refuses it.
    fn send_to(&mut self, reach: Reach, package: &[Transaction]) -> Option<()> {
        let pinned = self.pinned_unseen();
        let chain = self.chain_mut();
        let outcome = match reach {
            Reach::MinerFirst => chain.broadcast(package),
            _ => chain.plant(Place::Miner, package),
        };
        let last = package.last()?;
        let txid = last.compute_txid();
        note!(self.world.record, "they send {txid} of {} vB to {reach:?}: {outcome:?}", vsize(last));
        outcome.ok()?;
        for index in replicas().filter(|_| reach == Reach::Everyone) {
            // A node that holds something else keeps it.
            drop(self.chain_mut().plant(index, package));
        }
        let freed =
            pinned.into_iter().filter(|(outpoint, _)| self.chain().mempool_spender(*outpoint).is_none());
        let freed = Vec::from_iter(freed.map(|(_, ours)| ours));
        self.attacker.kept_out.extend(freed);
        let vout = last.output.len() - 1;
        self.attacker.change = Some((OutPoint::new(txid, vout as u32), last.output[vout].value.to_sat()));
        self.disturbed_at = self.disturbed_at.max(self.world.now);
        self.note_rivals();
        Some(())
    }
}

fn open_script() -> ScriptBuf {
    ScriptBuf::builder().push_opcode(OP_TRUE).into_script()
}

fn open_output(sat: u64) -> TxOut {
    TxOut { value: Amount::from_sat(sat), script_pubkey: open_script().to_p2wsh() }
}

/// Spends one of the peer's coins, with `padding` bytes of data. The change comes last.
fn pay((previous_output, sat): (OutPoint, u64), fee: u64, padding: u64) -> Transaction {
    let data = PushBytesBuf::try_from(vec![0; padding as usize]).expect("it is far under 4 GiB");
    let data =
        (padding > 0).then(|| TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::new_op_return(data) });
    let witness = Witness::from_slice(&[open_script()]);
    Transaction {
        version: Version::TWO,
        lock_time: LockTime::ZERO,
        input: vec![TxIn { previous_output, sequence: Sequence::ZERO, witness, ..TxIn::default() }],
        output: data.into_iter().chain([open_output(sat - fee)]).collect(),
    }
}
