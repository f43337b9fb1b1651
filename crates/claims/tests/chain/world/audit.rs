//! Checking, from the chain alone, where the money went.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Script, Transaction, TxOut, Txid};
use bitcoind::RejectionKind;
use channel::{ANCHOR_SAT, tx};

use super::World;

impl World {
    fn confirmed(&self) -> BTreeMap<Txid, Transaction> {
        let blocks =
            (simchain::START_HEIGHT..=self.height()).filter_map(|height| self.chain.block_at(height));
        blocks.flat_map(|block| block.txdata.clone()).map(|tx| (tx.compute_txid(), tx)).collect()
    }

    /// With `TRACE` set, prints each mined transaction's height, fee and amounts, to explain a drawn scene.
    pub fn trace(&self) {
        if std::env::var_os("TRACE").is_none() {
            return;
        }
        let mut sats = BTreeMap::from_iter(self.minted.iter().map(|(at, out)| (*at, out.value.to_sat())));
        for height in simchain::START_HEIGHT..=self.height() {
            for mined in self.chain.block_at(height).iter().flat_map(|block| &block.txdata[1..]) {
                let spent = mined.input.iter().map(|input| sats.get(&input.previous_output).unwrap_or(&0));
                let spent = Vec::from_iter(spent.copied());
                let made = Vec::from_iter(mined.output.iter().map(|output| output.value.to_sat()));
                let fee = spent.iter().sum::<u64>().saturating_sub(made.iter().sum());
                println!("{height}: {fee} sat for {} vB, {spent:?} -> {made:?}", mined.vsize());
                let txid = mined.compute_txid();
                sats.extend((0..).map(|vout| OutPoint::new(txid, vout)).zip(made));
            }
        }
    }

    pub fn held_by(&self, script: &Script) -> u64 {
        let coins = self.chain.coins().filter(|(_, coin)| *coin.script_pubkey == *script);
        coins.map(|(_, coin)| coin.value.to_sat()).sum()
    }

    /// What the replicas' confirmed transactions paid, commitments aside, and how many anchors they spent.
    pub fn fees_and_anchors(&self) -> (u64, u64) {
        let confirmed = self.confirmed();
        let fundings: BTreeSet<_> = self.remotes.keys().map(|id| self.funding(*id)).collect();
        let ours: BTreeSet<_> =
            self.sent.iter().flat_map(|sent| &sent.package).map(Transaction::compute_txid).collect();
        let output = |outpoint: OutPoint| -> &TxOut {
            self.minted
                .get(&outpoint)
                .unwrap_or_else(|| &confirmed[&outpoint.txid].output[outpoint.vout as usize])
        };
        let (mut fees, mut anchors) = (0, 0);
        for transaction in ours.iter().filter_map(|txid| confirmed.get(txid)) {
            if !fundings.contains(&transaction.input[0].previous_output) {
                let values =
                    transaction.input.iter().map(|input| output(input.previous_output).value.to_sat());
                anchors += values.clone().filter(|sat| *sat == ANCHOR_SAT).count() as u64;
                fees += values.sum::<u64>()
                    - transaction.output.iter().map(|out| out.value.to_sat()).sum::<u64>();
            }
        }
        (fees, anchors)
    }

    /// What each confirmed child took from the fee wallet, by its parent.
    pub fn children_sat(&self) -> BTreeMap<Txid, u64> {
        let confirmed = self.confirmed();
        let value = |at: OutPoint| {
            let made = || Some(&confirmed.get(&at.txid)?.output[at.vout as usize]);
            self.minted.get(&at).or_else(made).map_or(0, |output| output.value.to_sat())
        };
        let children = confirmed.values().filter(|one| value(one.input[0].previous_output) == ANCHOR_SAT);
        let paid = |child: &Transaction| {
            let coins: u64 = child.input[1..].iter().map(|input| value(input.previous_output)).sum();
            (child.input[0].previous_output.txid, coins.saturating_sub(child.output[0].value.to_sat()))
        };
        children.map(paid).collect()
    }

    /// Whether all that `cheat` paid, anchors aside, has reached the operator, by whatever path.
    pub fn is_punished(&self, cheat: &Transaction) -> bool {
        self.all_reaches_operator(cheat, &self.confirmed())
    }

    fn all_reaches_operator(
        &self,
        transaction: &Transaction,
        confirmed: &BTreeMap<Txid, Transaction>,
    ) -> bool {
        let txid = transaction.compute_txid();
        // Change returns to the fee wallet, and the audit checks that it is no more than change.
        let ours = [self.signer().sweep_script(), self.signer().fee_script()];
        let left = (0..).zip(&transaction.output).filter(|(_, output)| {
            output.value.to_sat() != ANCHOR_SAT && !ours.contains(&output.script_pubkey.as_script())
        });
        let spenders: BTreeSet<_> =
            left.map(|(vout, _)| self.chain.confirmed_spender(OutPoint { txid, vout })).collect();
        let is_ours = |spender: Txid| self.all_reaches_operator(&confirmed[&spender], confirmed);
        spenders.into_iter().all(|spender| spender.is_some_and(is_ours))
    }

    /// Mines until nothing is owed, then checks that exactly `ours_sat` reached the operator, less fees.
    pub fn assert_coins_add_up(&mut self, ours_sat: u64) {
        self.set_fees(2, 1);
        self.mine(1);
        let is_owed = |world: &Self| {
            let mut awake =
                world.machines.iter().filter(|machine| machine.running.is_some() && !machine.is_paused);
            awake.any(|machine| machine.reaches_chain && world.status(machine.index).claims_pending > 0)
        };
        for _ in 0..40 {
            if !is_owed(self) {
                break;
            }
            self.leap(if self.chain.mempool_info().transactions > 0 { 1 } else { 48 });
        }
        assert!(!is_owed(self), "claims are left: {:?}", self.status(4));

        let (signer, (fees, anchors)) = (self.signer(), self.fees_and_anchors());
        let reserve = self.minted.values().filter(|coin| *coin.script_pubkey == *signer.fee_script());
        let reserve: u64 = reserve.map(|coin| coin.value.to_sat()).sum();
        let held = self.held_by(signer.sweep_script()) + self.held_by(signer.fee_script());
        assert_eq!(held + fees, ours_sat + reserve + anchors * ANCHOR_SAT);
        assert!(self.held_by(signer.fee_script()) <= reserve, "channel funds went to the fee wallet");
        self.assert_nothing_wrong_was_sent();
    }

    /// No invalid transaction, and no commitment of ours but the newest that was saved.
    pub fn assert_nothing_wrong_was_sent(&self) {
        let remotes: BTreeMap<_, _> =
            self.remotes.iter().map(|(id, remote)| (self.funding(*id), remote)).collect();
        for sent in &self.sent {
            let kind = sent.outcome.as_ref().err().map(|rejection| rejection.kind());
            assert_ne!(kind, Some(RejectionKind::Invalid), "{:?}", sent.outcome);
            if let Some(remote) = remotes.get(&sent.package[0].input[0].previous_output) {
                let number = tx::commitment_number(remote.peer.params(), &sent.package[0]).unwrap();
                assert!(number + 1 >= remote.signatures.len() as u64, "a revoked commitment was sent");
            }
        }
    }
}
