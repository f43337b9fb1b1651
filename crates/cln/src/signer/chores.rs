//! What has to be looked at after each block.

use std::{collections::HashSet, time::Duration};

use anyhow::Result;
use base64::{Engine, prelude::BASE64_STANDARD};
use bitcoin::{OutPoint, Psbt, Transaction, TxIn, absolute::LockTime, transaction::Version};
use channel::{Direction, Side, tx};
use serde_json::{Value, json};

use super::{node::Node, payments::Incoming};
use crate::{protocol::listing::Phase, rules::refunds::Debt};

/// Lets `lightningd` act on the news, and gathers a burst of it.
const SETTLE: Duration = Duration::from_millis(100);
/// In effect for ever, since the cluster leaves a coin that is not worth its fee.
const RESERVED_BLOCKS: u32 = 1_000_000;

impl Node {
    pub async fn do_chores(&'static self) {
        let mut refreshing: Option<tokio::task::JoinHandle<()>> = None;
        loop {
            self.chores.notified().await;
            tokio::time::sleep(SETTLE).await;
            // Events bring the same sooner. As a task, since it waits for a majority.
            if self.level.initialized() && refreshing.as_ref().is_none_or(|task| task.is_finished()) {
                let mut owing = self.closing();
                owing.retain(|channel| channel.with(|rules| rules.has_pending_debt()));
                refreshing = Some(tokio::spawn(self.refresh(owing)));
            }
            let outcomes = [
                self.reserve_coins().await,
                self.claim_unguarded().await,
                self.bump_closes().await,
                self.release_receipts().await,
            ];
            for error in outcomes.into_iter().filter_map(Result::err) {
                tracing::warn!("{error:#}");
            }
        }
    }

    /// The node takes our balance in a peer's commitment for its own coin. If it chose one to pay the fee of an
    /// unguarded channel's claim, that claim could not be signed.
    async fn reserve_coins(&self) -> Result<()> {
        let script = |params| tx::to_remote_script(params, Side::Holder).to_p2wsh().to_hex_string();
        let closing = self.closing();
        let scripts: HashSet<_> = closing.iter().map(|channel| script(&channel.params)).collect();
        if scripts.is_empty() {
            return Ok(());
        }
        let input = |coin: &Value| {
            let previous_output =
                OutPoint::new(coin["txid"].as_str()?.parse().ok()?, coin["output"].as_u64()? as u32);
            let is_due = coin["reserved"] == false && scripts.contains(coin["scriptpubkey"].as_str()?);
            is_due.then(|| TxIn { previous_output, ..TxIn::default() })
        };
        let rpc = self.rpc().await;
        let input: Vec<_> =
            rpc.list("listfunds", json!({}), "outputs").await?.iter().filter_map(input).collect();
        if !input.is_empty() {
            let tx =
                Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input, output: Vec::new() };
            let psbt = BASE64_STANDARD.encode(Psbt::from_unsigned_tx(tx)?.serialize());
            rpc.call(
                "reserveinputs",
                json!({ "psbt": psbt, "exclusive": false, "reserve": RESERVED_BLOCKS }),
            )
            .await?;
        }
        Ok(())
    }

    async fn release_receipts(&self) -> Result<()> {
        let mut ended = self.payments.lock().receipts.keys();
        if !ended.is_empty() {
            for listed in self.rpc().await.channels(json!({})).await? {
                listed.htlcs(Direction::Received).for_each(|(id, _)| _ = ended.remove(&(listed.id(), id)));
            }
            self.payments.lock().receipts.release(ended);
        }
        Ok(())
    }

    /// The cluster keeps no deadline for an unguarded channel, and the node none for a preimage that it has missed.
    async fn claim_unguarded(&'static self) -> Result<()> {
        if self.paid().is_empty() || self.header.lock().unguarded.as_ref().is_none_or(|ids| ids.is_empty()) {
            return Ok(());
        }
        let rpc = self.rpc().await;
        let height = rpc.height().await?;
        // The node's own, for an HTLC that it knows to be paid.
        let margin = u32::from(self.lightningd.wait().await.settings.delta.div_ceil(2));
        for listed in rpc.channels(json!({})).await? {
            let channel = listed.id();
            let is_due = |incoming: &Incoming| {
                incoming.htlc.cltv_expiry <= height + margin
                    && (self.is_paid_by_a_close(incoming)
                        || (listed.reestablished && self.known_debt(incoming) == Some(Debt::Paid)))
            };
            let due = listed
                .htlcs(Direction::Received)
                .map(|(id, htlc)| Incoming { channel, id, htlc })
                .find(is_due);
            if let Some(due) =
                due.filter(|_| listed.phase() == Phase::Open && self.guarded(channel).is_none())
            {
                self.close_to_claim(&due).await;
            }
        }
        Ok(())
    }
}
