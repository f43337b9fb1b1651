//! Reading preimages from the mempool. A rival that shows one there may never let it reach a block.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bitcoin::hashes::{Hash, hash160};
use bitcoin::{OutPoint, Transaction, TxIn, Txid};
use bitcoind::Error;
use channel::{ChannelName, Direction, PaymentHash, Preimage};
use quorum::Time;

use crate::broadcaster::mempool_watch::{Laps, ROUND_EVERY};
use crate::engine::Engine;
use crate::gossip::Gossip;
use crate::node::Node;
use crate::resolver::case::{Case, Fate};
use crate::task::Work;
use crate::tracker::identify::Role;

/// In each round. An output that one of our claims spends is also watched through that claim.
const OUTPUTS_PER_ROUND: usize = 1_000;
/// Each may be 100 kvB. The rest wait for the next lap.
const TRANSACTIONS_PER_ROUND: usize = 32;

/// What is or may be an HTLC that we offered, on a confirmed commitment, whose preimage has not been seen.
#[derive(Clone, Copy)]
pub(crate) struct Offered {
    outpoint: OutPoint,
    /// The last spender that was read.
    read: Option<Txid>,
}

#[derive(Default)]
pub(crate) struct PreimageWatch {
    laps: Laps<Offered>,
    read: BTreeMap<OutPoint, Txid>,
    is_out: bool,
    next_round: Time,
}

/// A transaction that has been read.
pub(crate) struct Reading {
    txid: Txid,
    spent: Vec<Offered>,
    shown: Vec<TxIn>,
}

/// The preimage by which it spends an HTLC. That takes no record, since the HTLC's script holds the hash.
pub(crate) fn opening_of(TxIn { witness, .. }: &TxIn) -> Option<Preimage> {
    let preimage = Preimage(witness.second_to_last()?.try_into().ok()?);
    let hash = hash160::Hash::hash(&preimage.0).to_byte_array();
    witness.last()?.windows(hash.len()).any(|part| part == hash).then_some(preimage)
}

/// Its inputs that have what may be a preimage.
pub(crate) fn shown_by(transaction: &Transaction) -> impl Iterator<Item = TxIn> {
    let may_open = |input: &&TxIn| input.witness.second_to_last().is_some_and(|item| item.len() == 32);
    transaction.input.iter().filter(may_open).cloned()
}

pub(crate) fn read_spenders(node: &dyn Node, outputs: Vec<Offered>) -> Result<Vec<Reading>, Error> {
    let outpoints: Vec<_> = outputs.iter().map(|output| output.outpoint).collect();
    let mut unread: BTreeMap<Txid, Vec<Offered>> = BTreeMap::new();
    for (output, spender) in outputs.into_iter().zip(node.mempool_spenders(&outpoints)?) {
        if let Some(txid) = spender.filter(|txid| Some(*txid) != output.read) {
            unread.entry(txid).or_default().push(output);
        }
    }
    let samples: Vec<_> =
        unread.values().take(TRANSACTIONS_PER_ROUND).map(|outputs| outputs[0].outpoint).collect();
    let found = unread.into_values().zip(node.mempool_transactions(&samples)?);
    let readings = found.filter_map(|(spent, transaction)| {
        let transaction = transaction?;
        Some(Reading { txid: transaction.compute_txid(), spent, shown: shown_by(&transaction).collect() })
    });
    Ok(readings.collect())
}

fn unrevealed(case: &Case) -> impl Iterator<Item = (OutPoint, PaymentHash)> {
    let outputs = case.closure.iter().flat_map(|closure| &closure.outputs);
    outputs.filter_map(|output| match output.role {
        Role::Htlc(htlc)
            if htlc.direction == Direction::Offered && !case.claimed.contains(&htlc.payment_hash) =>
        {
            Some((OutPoint::new(case.spend.txid, output.vout), htlc.payment_hash))
        }
        _ => None,
    })
}

impl Engine {
    pub(crate) fn start_preimage_watch(&mut self) {
        let PreimageWatch { laps, read, is_out, next_round } = &mut self.attempts.preimage_watch;
        if *is_out || self.now < *next_round {
            return;
        }
        *next_round = self.now + ROUND_EVERY;
        let outputs = laps.take(self.now, OUTPUTS_PER_ROUND, || {
            let mut outputs = VecDeque::new();
            for case in self.channels.cases.values() {
                let outpoints = unrevealed(case).map(|(outpoint, _)| outpoint).chain(case.unlisted());
                let unspent = outpoints.filter(|at| !matches!(case.fates.get(at), Some(Fate::Spent(_))));
                outputs
                    .extend(unspent.map(|outpoint| Offered { outpoint, read: read.get(&outpoint).copied() }));
            }
            *read = outputs.iter().filter_map(|output| Some((output.outpoint, output.read?))).collect();
            outputs
        });
        if !outputs.is_empty() {
            *is_out = true;
            self.start(Work::ReadSpenders(outputs));
        }
    }

    pub(crate) fn spenders_read(&mut self, readings: Result<Vec<Reading>, Error>) {
        self.attempts.preimage_watch.is_out = false;
        for Reading { txid, spent, shown } in readings.into_iter().flatten() {
            self.attempts.preimage_watch.read.extend(spent.iter().map(|output| (output.outpoint, txid)));
            self.saw_inputs(&shown);
        }
    }

    /// Each pays only the output that it spends. The others are told at once, as their nodes may never see it.
    pub(crate) fn saw_inputs(&mut self, inputs: &[TxIn]) {
        let mut paid = BTreeMap::<_, Vec<_>>::new();
        for input in inputs {
            let spent = input.previous_output;
            for id in Vec::from_iter(self.channels.watched.channels(spent)) {
                let case = self.channels.cases.get(&id).filter(|case| case.spend.txid == spent.txid);
                let opened = case.and_then(|case| case.closure.as_ref()?.opened_by(input));
                if let Some(preimage) = opened.and_then(|opened| self.take_opening(id, opened)) {
                    paid.entry(id).or_default().push(preimage);
                }
            }
        }
        paid.into_iter().for_each(|(id, preimages)| self.tell(&Gossip::Preimages(id, preimages)));
    }

    /// The sender has seen the peer spend an output of this close with each, which this replica may be unable to list.
    pub(crate) fn hear_preimages(&mut self, channel: ChannelName, shown: &[Preimage]) {
        if self.channels.incomplete.contains(&channel) {
            shown.iter().for_each(|preimage| _ = self.reveal(channel, *preimage));
        } else {
            self.take_preimages(channel, shown);
        }
    }

    /// Takes those as paid that open an unspent HTLC which we offered on this channel.
    pub(crate) fn take_preimages(&mut self, channel: ChannelName, shown: &[Preimage]) {
        let Some(case) = self.channels.cases.get(&channel).filter(|_| !shown.is_empty()) else { return };
        // Only an HTLC's own spend can show that it was paid after all.
        let taken_back =
            self.channels.index.get(channel).map(|record| record.taken_back()).unwrap_or_default();
        let is_open = |(at, hash): &(OutPoint, PaymentHash)| {
            !matches!(case.fates.get(at), Some(Fate::Spent(_))) && !taken_back.contains(hash)
        };
        let mut wanted: BTreeSet<_> = unrevealed(case).filter(is_open).map(|(_, hash)| hash).collect();
        for preimage in shown.iter().filter(|preimage| wanted.remove(&preimage.hash())) {
            self.reveal(channel, *preimage);
        }
    }
}
