//! What each transaction of a block did to our money.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Context, ensure};
use bitcoin::{Block, ScriptBuf, Transaction, TxIn, TxOut, Txid};
use bitcoind::Client;
use quorum::{Spender, TransactionKind};

use super::stories::{Closed, Part, Stories};

pub struct Accounts {
    pub wallet: ScriptBuf,
    /// Everything that these get is listed.
    pub sweep: BTreeSet<ScriptBuf>,
}

/// One row. Of a transaction with several, the first has the fee and the wallet's part. `None` is an unknown sum.
#[derive(Clone)]
pub struct Entry {
    pub time: u32,
    pub height: u32,
    pub txid: Txid,
    pub kind: &'static str,
    pub channel: Option<Arc<Closed>>,
    pub swept_sat: Option<i64>,
    pub paid_to: Option<ScriptBuf>,
    pub wallet_sat: i64,
    pub fee_sat: Option<i64>,
    /// That of a spend of the funding output, which comes out of the channel's balances.
    pub close_fee_sat: i64,
}

pub async fn of_block(
    node: &Client,
    (height, block, txids): (u32, &Block, &[Txid]),
    stories: &Stories,
    accounts: &Accounts,
) -> anyhow::Result<Vec<Entry>> {
    let lacking = || format!("the Bitcoin node does not say what block {height} spent");
    let (mut entries, mut of_all) = (Vec::new(), Vec::new());
    for (at, (transaction, txid)) in block.txdata.iter().zip(txids).enumerate() {
        let (parts, mut spent) = (stories.parts(txid), &[][..]);
        let may_be_ours =
            !parts.is_empty() || transaction.input.iter().any(|input| accounts.seems_to_spend_coin(input));
        if may_be_ours || transaction.output.iter().any(|it| accounts.sweep.contains(&it.script_pubkey)) {
            if of_all.is_empty() {
                of_all = node.spent_outputs(block.block_hash()).await.with_context(lacking)?;
            }
            spent = of_all.get(at).with_context(lacking)?;
            // A receipt may have an input that spends no output, as a coinbase does.
            ensure!(!may_be_ours || spent.len() == transaction.input.len(), lacking());
        }
        entries.extend(accounts.entries(
            Entry::blank(block.header.time, height, *txid),
            transaction,
            spent,
            parts,
        ));
    }
    Ok(entries)
}

impl Entry {
    fn blank(time: u32, height: u32, txid: Txid) -> Self {
        let (channel, paid_to, wallet_sat, close_fee_sat) = Default::default();
        Self {
            time,
            height,
            txid,
            kind: "receipt",
            channel,
            swept_sat: Some(0),
            paid_to,
            wallet_sat,
            fee_sat: Some(0),
            close_fee_sat,
        }
    }

    fn paying(self, output: &TxOut) -> Self {
        Self { swept_sat: Some(sum([output])), paid_to: Some(output.script_pubkey.clone()), ..self }
    }
}

impl Accounts {
    /// Anyone can imitate the witness, so only the spent output settles it.
    fn seems_to_spend_coin(&self, input: &TxIn) -> bool {
        claims::script_by_witness(input).as_ref() == Some(&self.wallet)
    }

    /// `spent` may be empty for a transaction that is in no story, takes no fee coin and pays no sweep address.
    fn entries(
        &self,
        blank: Entry,
        transaction: &Transaction,
        spent: &[TxOut],
        parts: &[Part],
    ) -> Vec<Entry> {
        let is_coin = |output: &&TxOut| output.script_pubkey == self.wallet;
        let (change, mut outputs): (Vec<_>, Vec<_>) = transaction.output.iter().partition(is_coin);
        let (coins, other_inputs): (Vec<_>, Vec<_>) = spent.iter().partition(is_coin);
        let fee_sat = sum(spent) - sum(&transaction.output);
        let is_wallets_own = !coins.is_empty() && other_inputs.is_empty();

        let mut entries = Vec::from_iter(
            parts.iter().map(|part| self.entry_of(part, blank.clone(), &mut outputs, &change)),
        );
        let kind = if is_wallets_own { "withdrawal" } else { blank.kind };
        let payouts =
            outputs.extract_if(.., |output| is_wallets_own || self.sweep.contains(&output.script_pubkey));
        // What a sweep address gets back from its own spend was booked when it first came.
        let mut booked = sum(spent.iter().filter(|input| self.sweep.contains(&input.script_pubkey)));
        for output in payouts {
            let change = booked.min(sum([output]));
            booked -= change;
            if change == 0 || change < sum([output]) {
                let entry = Entry { kind, ..blank.clone() }.paying(output);
                entries.push(Entry { swept_sat: Some(sum([output]) - change), ..entry });
            }
        }

        let (fee_sat, close_fee_sat) = match parts.first() {
            Some(part) if part.ours.is_none_or(|ours| ours.txid == part.channel.story.close.txid) => {
                (Some(0), fee_sat)
            }
            Some(_) => (Some(fee_sat), 0),
            None if !coins.is_empty() => (Some(fee_sat), 0),
            // It may be a sweep of ours whose channel is forgotten, or anyone's payment.
            None if !entries.is_empty() => (None, 0),
            None => (Some(0), 0),
        };
        if entries.is_empty() {
            entries.push(match (coins.is_empty(), change.is_empty()) {
                (true, true) => return entries,
                (true, false) => Entry { kind: "deposit", ..blank },
                _ if is_wallets_own => Entry { kind: TransactionKind::Split.name(), ..blank },
                // Any other output may pay an earlier sweep address.
                _ => Entry { kind: "claim", swept_sat: outputs.is_empty().then_some(0), ..blank },
            });
        }
        let first = &mut entries[0];
        (first.wallet_sat, first.fee_sat, first.close_fee_sat) =
            (sum(change) - sum(coins), fee_sat, close_fee_sat);
        entries
    }

    /// Takes the output that the story calls ours, so that no other row has it too.
    fn entry_of(
        &self,
        Part { channel, ours }: &Part,
        blank: Entry,
        outputs: &mut Vec<&TxOut>,
        change: &[&TxOut],
    ) -> Entry {
        let kind = match (ours, channel.story.close.by) {
            (Some(ours), _) => ours.kind.name(),
            (None, Spender::Counterparty) => "peer_commitment",
            (None, Spender::Revoked) => "revoked_commitment",
            (None, _) => "unexplained_close",
        };
        let entry = Entry { kind, channel: Some(channel.clone()), ..blank };
        let Some(swept_sat @ 1..) = ours.map(|ours| ours.swept_sat) else { return entry };
        let fitting =
            Vec::from_iter((0..outputs.len()).filter(|at| outputs[*at].value.to_sat() == swept_sat));
        match (fitting.iter().find(|at| self.sweep.contains(&outputs[**at].script_pubkey)), &fitting[..]) {
            (Some(&at), _) | (None, &[at]) => entry.paying(outputs.remove(at)),
            // A cooperative close has paid both sides alike.
            (None, &[at, ..]) => Entry { paid_to: None, ..entry.paying(outputs.remove(at)) },
            // While no sweep address is agreed, claims pay the fee wallet.
            (None, []) if outputs.is_empty() && !change.is_empty() => entry,
            (None, []) => Entry { swept_sat: None, ..entry },
        }
    }
}

fn sum<'a>(outputs: impl IntoIterator<Item = &'a TxOut>) -> i64 {
    outputs.into_iter().map(|output| output.value.to_sat().cast_signed()).sum()
}

#[cfg(test)]
mod tests {
    use bitcoin::{Amount, absolute::LockTime, hashes::Hash, transaction::Version};

    use super::*;

    const WALLET: u8 = 1;
    const SWEEP: u8 = 2;
    const OTHER: u8 = 3;

    /// Each row's kind, sum swept, change of the wallet and fee.
    fn without_story(
        spent: &[(u8, u64)],
        paid: &[(u8, u64)],
    ) -> Vec<(&'static str, Option<i64>, i64, Option<i64>)> {
        let output = |&(script, sat): &(u8, u64)| TxOut {
            value: Amount::from_sat(sat),
            script_pubkey: vec![script].into(),
        };
        let (spent, output) = (Vec::from_iter(spent.iter().map(output)), paid.iter().map(output).collect());
        let transaction =
            Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input: vec![], output };
        let accounts = Accounts { wallet: vec![WALLET].into(), sweep: [vec![SWEEP].into()].into() };
        let rows = accounts.entries(Entry::blank(0, 0, Txid::all_zeros()), &transaction, &spent, &[]);
        rows.iter().map(|row| (row.kind, row.swept_sat, row.wallet_sat, row.fee_sat)).collect()
    }

    #[test]
    fn a_sum_that_only_a_story_could_give_is_unknown() {
        let spent = [(OTHER, 9_000), (WALLET, 5_000)];
        assert_eq!(
            without_story(&spent, &[(OTHER, 9_000), (WALLET, 4_000)]),
            [("claim", None, -1_000, Some(1_000))]
        );
        assert_eq!(without_story(&spent, &[(WALLET, 4_000)]), [("claim", Some(0), -1_000, Some(10_000))]);
    }

    #[test]
    fn the_sweep_address_gains_nothing_by_its_own_change() {
        let top_up = without_story(&[(SWEEP, 9_000)], &[(WALLET, 5_000), (SWEEP, 3_000)]);
        assert_eq!(top_up, [("deposit", Some(0), 5_000, Some(0))]);
        let merge = without_story(&[(SWEEP, 9_000), (OTHER, 2_000)], &[(SWEEP, 10_000)]);
        assert_eq!(merge, [("receipt", Some(1_000), 0, None)]);
    }

    #[test]
    fn a_strangers_payment_counts_only_for_what_it_pays_us() {
        let paid = [(SWEEP, 100), (OTHER, 200), (WALLET, 300), (SWEEP, 400)];
        let rows = [("receipt", Some(100), 300, None), ("receipt", Some(400), 0, Some(0))];
        assert_eq!(without_story(&[], &paid), rows);
        assert_eq!(without_story(&[(OTHER, 900)], &[(OTHER, 800)]), []);
    }
}
