//! Which of a channel's commitments LDK's monitor is known to hold durably. It does no I/O.
//!
//! The cluster must not close at a commitment that the monitor lacks, and the peer must not get a signature on
//! one. LDK would take its HTLCs for failed, and refund them upstream while the peer can still claim them.
//!
//! A call to the signer does not prove this. When LDK retries a call that was deferred, it asks about its newest
//! commitment, which a peer can have moved on meanwhile to one whose monitor update is still held back.

use std::cell::Cell;

use bitcoin::secp256k1::PublicKey;

thread_local! {
    static RETRYING_FOR: Cell<Option<PublicKey>> = const { Cell::new(None) };
}

/// Marks whatever LDK asks of its signers during `wake` as a retry, on a channel with that peer.
pub(crate) fn retrying(peer: PublicKey, wake: impl FnOnce()) {
    RETRYING_FOR.set(Some(peer));
    wake();
    RETRYING_FOR.set(None);
}

pub(crate) fn retrying_for() -> Option<PublicKey> {
    RETRYING_FOR.get()
}

/// A call for a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Call {
    Retry,
    First,
}

pub(crate) fn this_call() -> Call {
    if retrying_for().is_some() { Call::Retry } else { Call::First }
}

/// LDK has no deferred call after a start, so until the peer moves a commitment on, every retry repeats a call
/// that LDK made with no update outstanding. That covers the commitments from before the start.
#[derive(Default)]
pub(crate) struct Durability {
    /// Whether our newest commitment is durable.
    has_holder: bool,
    holder_has_moved: bool,
    /// LDK has only retried since. If that got the secret, the revocation could overtake a commitment that is due first.
    awaits_first_call: bool,
    /// The number of their newest commitment that is durable.
    theirs: Option<u64>,
    theirs_has_moved: bool,
}

impl Durability {
    pub fn has_holder(&self) -> bool {
        self.has_holder
    }

    pub fn has_theirs(&self, number: u64) -> bool {
        self.theirs >= Some(number)
    }

    pub fn holder_shown(&mut self) {
        (self.has_holder, self.holder_has_moved, self.awaits_first_call) = (false, true, true);
    }

    pub fn revocation_shown(&mut self) {
        self.theirs_has_moved = true;
    }

    pub fn holder_saved(&mut self) {
        self.has_holder = true;
    }

    pub fn theirs_saved(&mut self, number: u64) {
        self.theirs = self.theirs.max(Some(number));
    }

    /// LDK wants the secret that our newest commitment replaces.
    pub fn secret_asked(&mut self, call: Call) {
        self.awaits_first_call &= call == Call::Retry;
        if !self.holder_has_moved {
            self.holder_saved();
        }
    }

    pub fn may_release_secret(&self) -> bool {
        self.has_holder && !self.awaits_first_call
    }

    /// LDK wants a signature on that commitment of theirs, which is not the first.
    pub fn signature_asked(&mut self, number: u64) {
        if !self.theirs_has_moved {
            self.theirs_saved(number);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_persister_alone_vouches_for_a_commitment_that_follows_a_revocation() {
        let mut durability = Durability::default();
        durability.signature_asked(7);
        assert!(durability.has_theirs(7));
        durability.revocation_shown();
        durability.signature_asked(8);
        assert!(!durability.has_theirs(8));
        durability.theirs_saved(8);
        assert!(durability.has_theirs(8));
    }
}
