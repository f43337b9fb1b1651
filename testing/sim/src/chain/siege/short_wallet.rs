//! A siege whose fee wallet has little more than its HTLCs need, under flat fees.
//!
//! The peer leaves one channel alone, whose HTLCs fall due only when the fighting is over. Whatever it has made us spend
//! on the others by then, those have to be won.

use bitcoin::{
    Amount, OutPoint, Transaction, TxIn, TxOut, Txid, absolute::LockTime, hashes::Hash, transaction::Version,
};
use channel::Direction;
use counterparty::Routed;
use signer::onchain::{FeeCoin, Payment};

use super::{MOST_BLOCKS, Siege, USUAL_PATIENCE, stakes::output_of};

// By BOLT 3, with a fee coin each.
const CLOSE_VB: u64 = 461;
const OUTPUT_VB: u64 = 43;
const CLAIM_VB: u64 = 166;
const OVERHEAD_VB: u64 = 112;
const COIN_VB: u64 = 68;
const SPLIT_VB: u64 = 244;

const COINS: u64 = 4;
const QUIET_HTLC_SAT: u32 = 2_000_000;

/// The channel that is left alone.
pub(super) struct Quiet {
    front: usize,
    htlcs: Vec<Routed>,
}

impl Siege<'_> {
    /// Lays the quiet channel, and swaps the wallet for one that covers every HTLC with a quarter to spare, or a little more.
    pub(super) fn shorten_wallet(&mut self) -> Option<Quiet> {
        let (expiry, count) = (self.height() + 3 * MOST_BLOCKS, self.world.dice.within(1..6));
        let htlcs =
            Vec::from_iter((0..count).map(|_| self.htlc(Direction::Received, QUIET_HTLC_SAT, expiry)));
        let quiet = Quiet { front: self.open_paid(&htlcs)?, htlcs };

        let outputs = self.fronts.iter().map(|front| front.theirs.built.htlcs.len() as u64);
        let size: u64 =
            outputs.map(|htlcs| CLOSE_VB + htlcs * (OUTPUT_VB + CLAIM_VB) + htlcs.min(4) * OVERHEAD_VB).sum();
        let percent = u64::from(self.world.dice.within(126..160));
        let coin_sat = (size * percent / 100 / COINS + COIN_VB) * u64::from(self.sat_per_vb);
        let coin =
            TxOut { value: Amount::from_sat(coin_sat), script_pubkey: self.world.signer.fee_script().into() };
        let input =
            vec![TxIn { previous_output: OutPoint::new(Txid::hash(b"top-up"), 0), ..TxIn::default() }];
        let output = vec![coin; COINS as usize];
        let all = Payment { fee: Amount::from_sat(100_000), coins: self.wallet().collect() };
        let withdrawal = self.world.signer.sign_withdrawal(&all).expect("the coins pay that fee");
        self.world.hand_to_miner(withdrawal, "the wallet is made short");
        self.chain_mut().deposit(Transaction {
            version: Version::TWO,
            lock_time: LockTime::ZERO,
            input,
            output,
        });
        self.world.on_chain().fee_coins.clear();
        self.mine();
        self.spending.block_mined();
        Some(quiet)
    }

    fn wallet(&self) -> impl Iterator<Item = FeeCoin> {
        let coins =
            self.chain().coins().filter(|(_, out)| out.script_pubkey == *self.world.signer.fee_script());
        coins.map(|(outpoint, out)| FeeCoin { outpoint, value: out.value })
    }

    /// After each block of the fighting.
    pub(super) fn check_reservation(&self) {
        let Some(Quiet { htlcs, .. }) = &self.quiet else { return };
        let size = CLOSE_VB + OVERHEAD_VB + htlcs.len() as u64 * (OUTPUT_VB + CLAIM_VB);
        // Its commitment pays a little itself, which the margin makes up for.
        let (needed, held) =
            (size * u64::from(self.sat_per_vb), self.wallet().map(|coin| coin.value.to_sat()).sum::<u64>());
        // The reservation has a margin of a quarter, each coin pays for its input, and a split may be needed.
        let kept_vb = size * 5 / 4 + self.wallet().count() as u64 * COIN_VB + SPLIT_VB;
        self.world.record.path(held < kept_vb * u64::from(self.sat_per_vb), "the surplus is spent");
        require!(
            self.world.record,
            held >= needed,
            "no reservation is spent by another",
            "{held} of {needed} sat"
        );
    }

    pub(super) fn claim_quiet_htlcs(&mut self) {
        let Some(Quiet { front, htlcs }) = self.quiet.take() else { return };
        let outputs =
            Vec::from_iter(htlcs.iter().filter_map(|htlc| output_of(&self.fronts[front].ours, *htlc)));
        let left = |siege: &Self| {
            outputs.iter().filter(|at| siege.chain().confirmed_spender(**at).is_none()).count()
        };
        while self.height() < htlcs[0].expiry && left(self) > 0 {
            if self.height() + 20 >= htlcs[0].expiry {
                self.world.run_for(2 * USUAL_PATIENCE + self.nodes.round_trip());
            }
            self.mine();
        }
        require!(self.world.record, left(self) == 0, "reserved HTLCs are won", "{} are left", left(self));
    }
}
