# After `accept-loss`, a channel whose peer has shown no secret can be closed at a revoked commitment

- State: open
- Harm: revoked state
- Found by: the developers
- Test: `a_loss_that_is_accepted_before_every_peer_has_shown_its_secret_signs_nothing_revoked` in `crates/quorum/tests/protocol/wrong_words.rs`

**How it showed.** Two channels lose an update, and one peer proves it. The operator accepts the loss, and a close of the other channel freezes its revoked state.

**Cause.** With the newer stores gone, only the peer knows whether its channel went on, and it may lie or stay away.

**Tried.** A later proof still stops its channel. Closing no older channel ever again would leave all their funds and HTLCs to the peers, which is the choice that the operator makes by not giving `accept-loss`. See [the promises](../../docs/promises.md#what-no-design-can-fix).
