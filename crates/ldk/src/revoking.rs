//! Whether a peer's revocation is in a hurry, and how far it has come. It does no I/O.

use channel::{Direction, Htlc, Revocation};

/// Whether every change from one commitment of theirs to the next is ours. The peer's revocation then frees nothing
/// that LDK would forward or fail back, and its `commitment_signed` follows. Dust and twins can hide a change, so
/// nothing but speed may depend on this.
pub(crate) fn has_only_our_changes(before: &[Htlc], after: &[Htlc]) -> bool {
    let (added, removed) = (channel::added(before, after), channel::added(after, before));
    added.len() + removed.len() > 0
        && added.iter().all(|htlc| htlc.direction == Direction::Offered)
        && removed.iter().all(|htlc| htlc.direction == Direction::Received)
}

/// Where a channel's newest revocation is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Revoking {
    #[default]
    Sent,
    /// The channel's next step carries it, which spares each replica a flush.
    Deferred(Revocation),
    Saved(Revocation),
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::htlc;

    #[test]
    fn a_revocation_is_in_no_hurry_only_if_every_change_is_ours() {
        let [offered, received] = [htlc(Direction::Offered, 1), htlc(Direction::Received, 2)];
        assert!(has_only_our_changes(&[], &[offered]) && has_only_our_changes(&[received], &[]));
        assert!(!has_only_our_changes(&[], &[offered, received]));
        assert!(!has_only_our_changes(&[offered], &[]) && !has_only_our_changes(&[], &[]));
    }
}
