# After `accept-loss`, a channel whose peer has shown no secret can be closed at a revoked commitment

- State: fixed
- Harm: revoked state
- Found by: the developers
- Test: `no_word_of_the_operator_s_frees_a_channel_whose_peer_has_shown_no_secret` in `crates/consensus/tests/protocol/proofs.rs`

**How it showed.** Two channels lose an update, and one peer proves it. The operator accepts the loss, and a close of the other channel freezes its revoked state.

**Cause.** With the newer stores gone, only the peer knows whether its channel went on, and it may lie or stay away.

**Tried.** A later proof still stops its channel. Closing no older channel ever again would leave all their funds and HTLCs to the peers, which is the choice that the operator makes by not giving `accept-loss`. See [the promises](../../docs/promises.md#what-no-design-can-fix).

**Fix.** `accept-loss` is gone. After a loss, only the peers close channels. See [salvage](../salvage.md).
