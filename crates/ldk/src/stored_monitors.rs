//! What the node's store shows of a monitor that the guard cannot ask.

use bitcoin::{Txid, hashes::Hash};
use channel::{Funding, Preimage};
use lightning::{
    chain::transaction::OutPoint,
    util::persist::{
        CHANNEL_MONITOR_PERSISTENCE_PRIMARY_NAMESPACE as MONITORS,
        CHANNEL_MONITOR_UPDATE_PERSISTENCE_PRIMARY_NAMESPACE as UPDATES, MonitorName,
    },
};
use memchr::memmem;

use crate::node_store::Store;

/// `None` if the store cannot be read, or has no such monitor where LDK's persisters put it.
pub(crate) fn has_preimage(Store(store): &Store, funding: &Funding, preimage: Preimage) -> Option<bool> {
    let outpoint = OutPoint { txid: Txid::from_byte_array(funding.txid), index: funding.vout };
    let name = MonitorName::V1Channel(outpoint).to_string();
    let has_it = |bytes: Vec<u8>| memmem::find(&bytes, &preimage.0).is_some();
    // An update that has gone meanwhile is in the monitor by then.
    let updates = store.list(UPDATES, &name).ok()?;
    let is_in_update = updates.iter().any(|id| store.read(UPDATES, &name, id).is_ok_and(has_it));
    Some(is_in_update || has_it(store.read(MONITORS, "", &name).ok()?))
}
