//! A guarded channel in doubt whose peer has closed, and so never greets the node.
//!
//! If the chain has settled on the peer's newest commitment that the node knows, no later update counts, and LDK knows
//! every HTLC that the peer can still claim.

use std::{sync::Arc, time::Duration};

use bitcoin::hashes::Hash;
use channel::{Side, tx::CommitmentTx};

use crate::{
    convert,
    desk::{Desk, Guarded},
    ledger::Ledger,
};

const ASK_EVERY: Duration = Duration::from_secs(1);

fn is_spent_as_signed(ledger: &Ledger) -> bool {
    // Of a channel that is given up, `signed` is the cluster's and not LDK's.
    let signed = ledger.signed.as_ref().filter(|_| !ledger.outbox.is_given_up);
    signed.zip(ledger.params.as_ref()).is_some_and(|(theirs, params)| {
        CommitmentTx::build(params, Side::Counterparty, theirs.point, &theirs.commitment)
            .is_ok_and(|built| Some(built.txid.to_byte_array()) == ledger.spent_by)
    })
}

impl Desk {
    /// Ends the doubt once the spend is six blocks deep.
    pub async fn follow_spend(self: Arc<Self>, channel: Arc<Guarded>) {
        // A start has its doubts by then.
        drop(self.may_sign.subscribe().wait_for(|may_sign| *may_sign).await);
        let keys_id = convert::keys_id(channel.id);
        let may_end = || {
            let is_in_doubt = self.losses.lock().is_in_doubt(keys_id);
            is_in_doubt && is_spent_as_signed(&channel.ledger.lock())
        };
        let mut is_final = false;
        // The pause also lets the news of a reorg arrive.
        while may_end() {
            if is_final {
                let desk = self.clone();
                return drop(tokio::task::spawn_blocking(move || desk.vouch_for(keys_id)));
            }
            let Ok(found) = self.cluster.insist(|writer| writer.on_chain(channel.id)).await else { return };
            is_final = found.is_close_final;
            tokio::time::sleep(ASK_EVERY).await;
        }
    }
}
