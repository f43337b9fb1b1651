//! The list of channels whose peers must close.

use anyhow::Context;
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
        (Vec::from_iter(remains.records.values().filter_map(|it| it.current())), Vec::new());
    for some in states.chunks(LOOK_UPS_AT_ONCE) {
        let fundings = Vec::from_iter(some.iter().map(|state| funding_outpoint(&state.params)));
        let unspent = node.unspent_outputs(&fundings).context("cannot ask the Bitcoin node")?;
        for (state, _) in some.iter().zip(unspent).filter(|(_, found)| found.is_some()) {
            open.push((state.live_htlcs().map(|htlc| htlc.cltv_expiry).min(), *state));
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
    Ok(())
}
