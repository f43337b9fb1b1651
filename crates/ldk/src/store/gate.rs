//! When the node's pages must not go to the cluster, because it may be on backups.

use tokio::sync::watch;

#[derive(Clone, Copy, Default, PartialEq)]
enum Hold {
    #[default]
    None,
    /// Until the node is unlikely to have started from a backup.
    ForProof,
    /// It has.
    ForGood,
}

#[derive(Default)]
struct State {
    hold: Hold,
    /// Something is waiting for a write.
    is_needed: bool,
    /// The cluster was away, and may have lost pages that a new one would build on.
    is_unchecked: bool,
}

#[derive(Default)]
pub(crate) struct Gate(watch::Sender<State>);

impl Gate {
    pub async fn open(&self) {
        self.until(|state| state.hold == Hold::None && !state.is_unchecked).await;
    }

    pub fn hold(&self) {
        self.change_hold(Hold::None, Hold::ForProof);
    }

    pub fn release(&self) {
        self.change_hold(Hold::ForProof, Hold::None);
    }

    pub fn never_release(&self) {
        self.change_hold(Hold::ForProof, Hold::ForGood);
    }

    pub fn need(&self) {
        self.0.send_if_modified(|state| !std::mem::replace(&mut state.is_needed, true));
    }

    pub async fn needed(&self) {
        self.until(|state| state.is_needed).await;
    }

    pub fn set_unchecked(&self, is_unchecked: bool) {
        self.0.send_if_modified(|state| {
            std::mem::replace(&mut state.is_unchecked, is_unchecked) != is_unchecked
        });
    }

    pub async fn unchecked(&self) {
        self.until(|state| state.is_unchecked).await;
    }

    pub async fn released(&self) {
        self.until(|state| state.hold == Hold::None).await;
    }

    fn change_hold(&self, from: Hold, to: Hold) {
        self.0.send_modify(|state| {
            if state.hold == from {
                state.hold = to;
            }
        });
    }

    async fn until(&self, is_so: impl FnMut(&State) -> bool) {
        drop(self.0.subscribe().wait_for(is_so).await);
    }
}
