//! One channel, as its signers, its worker and the store share it.

use channel::ChannelId;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::ledger::Ledger;

pub(crate) struct Guarded {
    pub id: ChannelId,
    pub ledger: Mutex<Ledger>,
    /// Wakes the channel's worker.
    pub changed: Notify,
}
