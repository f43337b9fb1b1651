//! The cluster is given up, and a recovery gets a few of its stores, of any age and of either history. Each peer closes
//! with any commitment that it was ever given. Once the recovery says that it is done, nothing may be left for a peer
//! that one of those stores could have defended.

use std::sync::Arc;

use bitcoin::{Amount, FeeRate, OutPoint, TxOut, Txid, hashes::Hash};
use channel::{
    ChannelName, Direction, HistoryRow, Side,
    tx::{self, CommitmentTx},
};
use claims::{CallFault, Failing, Histories, Records, Report, Rescue, Reserve, SimulatedNode};
use counterparty::{Published, Routed, State};
use quorum::{Channel, History, ReplicaSet, Time};
use signer::Signer;
use simchain::Chain;
use store::{Opened, sim::Machine};

use super::{Restores, Stores};
use crate::{dice::ms, host::new_signer, traffic};

/// The channels' own HTLCs expire at 1,000.
const START: u32 = 990;
const ONWARD: Routed =
    Routed { payment: 1, direction: Direction::Offered, amount_sat: 1_000_000, expiry: 1000 };
const INCOMING: Routed = Routed { direction: Direction::Received, expiry: 1040, ..ONWARD };
const GIVE_UP: u32 = INCOMING.expiry + 20;
const TICKS_PER_BLOCK: usize = 40;

/// A peer's close, and the height at which it goes out.
struct Close {
    state: State,
    published: Published,
    height: u32,
}

struct Recovery {
    rescue: Rescue,
    stores: Vec<Opened>,
    chain: Chain,
    now: Time,
    reports: Vec<Report>,
}

impl Restores {
    /// Returns the places of a payee, of its payer, and of a payee that stays silent.
    pub(super) fn open_payments(&mut self) -> [usize; 3] {
        let [payee, payer, silent] = [(); 3].map(|()| {
            self.open();
            self.books.len() - 1
        });
        // In this order it needs no admission, for which the replicas here have no fee wallet.
        self.carry(payee, ONWARD);
        self.carry(payer, INCOMING);
        self.carry(silent, Routed { payment: 2, ..ONWARD });
        self.wait(ms(600));
        [payee, payer, silent]
    }

    pub(super) fn give_up_and_recover(&mut self, [payee, payer, silent]: [usize; 3]) {
        let mut recent = self.snapshots(ReplicaSet::ALL);
        if self.behind() == 0 {
            self.carry(payee, ONWARD);
        }
        self.cluster.black_out();
        recent.extend(self.snapshots(ReplicaSet::ALL));
        let mut left = vec![self.dice().pick(&recent)];
        (0..self.dice().below(4)).for_each(|_| left.push(self.cluster.dice.pick(&self.old_stores)));
        // A recent store has met both histories, and would hide what a merge of the others drops.
        if left.len() > 2 && self.dice().percent(50) {
            left.remove(0);
        }
        if !self.record.has_failed() {
            self.recover(&left, [payee, payer, silent]);
        }
    }

    fn carry(&mut self, place: usize, htlc: Routed) {
        let operation = self.books[place].carry(&[htlc], &self.signer);
        self.wait_for("a majority finishes all work", |run| run.ask(place, operation.clone()).is_ok());
    }

    fn recover(&mut self, left: &Stores, [payee, payer, silent]: [usize; 3]) {
        let (dice, record) = (&mut self.cluster.dice, &self.record);
        let closes = Vec::from_iter(self.books.iter().enumerate().map(|(place, book)| {
            let choices = if place < payee { &book.signed } else { &book.signed[book.signed.len() - 1..] };
            let (state, signatures) = dice.pick(choices);
            let published = state.publish(&signatures).expect("the cluster signed it");
            Close { state, published, height: START + dice.within(0..6) }
        }));
        let mut recovery = Recovery::new(left, &closes);
        self.nodes.iter().for_each(|node| recovery.rescue.watch_for(*node));
        let mut defended = Vec::from_iter(closes.iter().flat_map(|close| recovery.defensible(close)));
        // It pays too little for any block, and its peer adds nothing.
        let stuck = Some(silent).filter(|place| recovery.lists(&closes[*place]));
        let (reveal_at, unreadable_at) =
            (dice.within(START + 7..INCOMING.expiry - 6), dice.within(START..START + 12));
        record.path(stuck.is_some(), "a recovery pays for a close");
        for Close { state, published, height } in &closes {
            let records = || recovery.records(state.name()).map(|(record, _)| record);
            record.path(records().any(|it| it.revocation(state.number()).is_some()), "a recovery punishes");
            note!(
                record,
                "{} closes at {height} with number {}: {}",
                state.name(),
                state.number(),
                published.tx.compute_txid()
            );
            records().for_each(|held| note!(record, "a store has {}", traffic::describe_record(held)));
            let saved = Vec::from_iter(records().flat_map(|it| &it.saved));
            let differ = saved.iter().any(|a| saved.iter().any(|b| a.seq == b.seq && a.digest != b.digest));
            record.path(differ, "a recovery has two histories");
        }

        let mut is_done = false;
        for height in START..GIVE_UP {
            for (place, close) in closes.iter().enumerate().filter(|(_, close)| close.height == height) {
                let tx = close.published.tx.clone();
                let sent = if stuck == Some(place) {
                    recovery.chain.broadcast(&[tx])
                } else {
                    recovery.chain.submit_to_miner(tx)
                };
                sent.expect("nothing else spends a funding");
            }
            // A recovery that has the payee's commitment may have timed the HTLC out.
            if height == reveal_at
                && recovery
                    .chain
                    .submit_to_miner(closes[payee].published.second_stage(0, true).remove(0))
                    .is_ok()
                && recovery.lists(&closes[payer])
            {
                record.path(!recovery.lists(&closes[payee]), "a recovery reads an unlisted preimage");
                let built = [payee, payer].map(|place| closes[place].built());
                let [paid, owed] = built.map(|built| OutPoint::new(built.txid, built.htlcs[0].vout));
                defended.retain(|outpoint| *outpoint != paid);
                defended.push(owed);
            }
            recovery.chain.mine();
            let fault = (height == unreadable_at).then_some(CallFault("block_at", Failing::MeetsBadGateway));
            // It is run again after each close of a channel that it could not wait for.
            is_done = is_done && height >= START + 6 || recovery.pass_block(fault);
        }
        require!(record, is_done, "a recovery ends", "{:?}", recovery.rescue.progress());
        for outpoint in defended {
            let spender = recovery.chain.spender(outpoint).filter(|spender| spender.block.is_some());
            let is_ours = spender.is_some_and(|spender| {
                spender
                    .transaction
                    .output
                    .iter()
                    .all(|paid| *paid.script_pubkey == *self.signer.sweep_script())
            });
            require!(record, is_ours, "a recovery leaves nothing that it could defend", "{outpoint}");
        }
    }
}

impl Close {
    fn built(&self) -> CommitmentTx {
        let point = self.state.revocation().secret.point().expect("a hash is a key");
        CommitmentTx::build(self.state.params(), Side::Counterparty, point, &self.state.commitment())
            .expect("it was signed")
    }
}

impl Recovery {
    fn new(left: &Stores, closes: &[Close]) -> Self {
        let stores = Vec::from_iter(left.iter().map(|(index, snapshot)| {
            let machine = Machine::new(0, *index);
            machine.restore_image(snapshot);
            machine.open().expect("a sound store opens")
        }));
        let signer: Signer = Arc::into_inner(new_signer(0)).expect("it is new");
        stores
            .iter()
            .filter_map(|store| store.image.meta.birth)
            .take(1)
            .for_each(|birth| signer.bind_to_birth(birth.0));
        let mut records = Records::default();
        let stored = stores.iter().flat_map(|store| store.image.channels.values());
        stored.for_each(|record| records.add_stored(&signer, record));

        let mut chain = Chain::new();
        let coin =
            TxOut { value: Amount::from_sat(Reserve::COIN_SAT), script_pubkey: signer.fee_script().into() };
        chain.fund((0..10).map(|vout| (OutPoint::new(Txid::hash(b"reserve"), vout), coin.clone())));
        chain.fund(closes.iter().map(|close| close.state.params()).map(|params| {
            let (value, script_pubkey) =
                (Amount::from_sat(params.funding.value_sat), tx::funding_script(params).to_p2wsh());
            (tx::funding_outpoint(params), TxOut { value, script_pubkey })
        }));
        chain.set_feerate(FeeRate::from_sat_per_vb_u32(5), FeeRate::BROADCAST_MIN);
        (chain.tip().height..START).for_each(|_| drop(chain.mine()));
        Self {
            rescue: Rescue::new(signer, records, &[]),
            stores,
            chain,
            now: Time::ZERO,
            reports: Vec::new(),
        }
    }

    /// Stops as soon as the recovery says that it is done, and returns whether it did.
    fn pass_block(&mut self, fault: Option<CallFault>) -> bool {
        let readers = Vec::from_iter(self.stores.iter().map(|opened| opened.store.history()));
        let history = Histories(readers.iter().map(|reader| reader as &dyn History).collect());
        (0..TICKS_PER_BLOCK).any(|_| {
            self.now += ms(50);
            let mut node = SimulatedNode::new(Some(&mut self.chain));
            node.fault = fault;
            let tasks = self.rescue.tick(self.now, std::mem::take(&mut self.reports)).tasks;
            self.reports
                .extend(tasks.into_iter().map(|task| task.run(self.rescue.signer(), &history, &node)));
            let tip = self.chain.tip().height;
            self.rescue.progress().is_some_and(|progress| progress.is_finished() && progress.height == tip)
        })
    }

    fn records(&self, id: ChannelName) -> impl Iterator<Item = (&Arc<Channel>, Vec<HistoryRow>)> {
        self.stores.iter().filter_map(move |Opened { image, store, .. }| {
            Some((image.channels.get(&id)?, store.history().rows_from(id, (0, 0), usize::MAX)))
        })
    }

    fn lists(&self, close: &Close) -> bool {
        self.records(close.state.name()).any(|(record, _)| lists(record, &close.state))
    }

    /// Our balance, and the outputs that any one store has all it takes to claim.
    fn defensible(&self, close: &Close) -> Vec<OutPoint> {
        let (built, state) = (close.built(), &close.state);
        let mut vouts = Vec::from_iter(built.find(&tx::to_remote_script(state.params(), Side::Holder)));
        for (record, rows) in self.records(state.name()) {
            let is_revoked = record.revocation(state.number()).is_some();
            vouts.extend(built.find(&built.to_local_script).filter(|_| is_revoked));
            for output in &built.htlcs {
                let mut earlier = rows.iter().filter(|row| row.number <= state.number());
                let is_ours = match is_revoked {
                    true => {
                        lists(record, state) || earlier.any(|row| row.htlcs.contains(&output.htlc.past()))
                    }
                    false => lists(record, state) && output.htlc.direction == Direction::Offered,
                };
                vouts.extend(is_ours.then_some(output.vout));
            }
        }
        vouts.into_iter().map(|vout| OutPoint::new(built.txid, vout)).collect()
    }
}

fn lists(record: &Channel, state: &State) -> bool {
    let mut theirs = record.states().flat_map(|held| &held.counterparty);
    theirs.any(|version| version.commitment == state.commitment())
}
