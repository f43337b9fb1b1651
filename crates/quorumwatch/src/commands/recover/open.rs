//! The list of channels whose peers must close.

use std::collections::HashSet;

use anyhow::Context;
use bitcoin::OutPoint;
use channel::tx::funding_outpoint;
use claims::Node;

use super::remains::Remains;
use crate::{
    output::{self, say},
    text::{count, inert, table},
};

const LOOK_UPS_AT_ONCE: usize = 512;

/// Those with HTLCs come first, in the order of their expiries.
pub fn list(remains: &Remains, node: &dyn Node) -> anyhow::Result<()> {
    let (states, mut open) =
        (Vec::from_iter(remains.records.merged().filter_map(|it| it.current())), Vec::new());
    for some in states.chunks(LOOK_UPS_AT_ONCE) {
        let fundings = Vec::from_iter(some.iter().map(|state| funding_outpoint(&state.params)));
        let closed = spent_in_blocks(node, &fundings).context("cannot ask the Bitcoin node")?;
        for (state, _) in some.iter().zip(fundings).filter(|(_, funding)| !closed.contains(funding)) {
            open.push((remains.records.first_expiry(state.id), *state));
        }
    }
    if open.is_empty() {
        say!("No known channel is open.")?;
        return Ok(());
    }
    open.sort_by_key(|(expiry, _)| expiry.unwrap_or(u32::MAX));
    let rows = open.iter().map(|(expiry, state)| {
        [
            state.id.to_string(),
            funding_outpoint(&state.params).to_string(),
            state.params.funding.value_sat.to_string(),
            expiry.map_or("-".to_owned(), |height| height.to_string()),
            remains.peers.get(&state.id).map_or("-".to_owned(), |peer| inert(peer)),
        ]
    });
    output::print(table(["CHANNEL", "FUNDING", "CAPACITY", "HTLC EXPIRY", "PEER"], &[2, 3], rows))?;
    say!("\nAsk the peers to force-close the {} above.", count(open.len() as u64, "channel"))?;
    let own_keys: HashSet<_> = open.iter().map(|(_, state)| state.params.holder.keys).collect();
    if open.iter().any(|(_, state)| own_keys.contains(&state.params.counterparty.keys)) {
        say!(
            "One that is listed for two of your nodes needs no close. It is swept whole, unless a cluster serves."
        )?;
    }
    Ok(())
}

/// One that is in no block may yet confirm.
fn spent_in_blocks(node: &dyn Node, outpoints: &[OutPoint]) -> Result<HashSet<OutPoint>, bitcoind::Error> {
    let found = outpoints.iter().zip(node.unspent_outputs(outpoints)?);
    let gone = Vec::from_iter(found.filter(|(_, unspent)| unspent.is_none()).map(|(outpoint, _)| *outpoint));
    let spenders = node.spenders(&gone)?.into_iter().zip(gone);
    Ok(spenders.filter_map(|(spender, outpoint)| spender?.block.map(|_| outpoint)).collect())
}
