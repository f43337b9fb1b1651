# A `replace` for two disks that are only unmounted, beside an image from a third machine's last second, can publish a revoked commitment

- State: limit
- Harm: revoked state
- Found by: the developers
- Test: `replace_vouches_for_nothing` in `crates/consensus/tests/protocol/marks.rs`, and for the limit `beside_an_image_that_is_vouched_for_it_does` in `wrong_words.rs` beside it

**How it showed.** Three replicas save an update. After a blackout two of them start on empty disks and the third on a backup. The operator gives `replace` for the two, and a close freezes the revoked state.

**Cause.** That looks exactly like two dead disks beside three sound ones, which the cluster has to survive.

**Fix.** A [durable witness](../durable-witness.md) exposes a backup. An image does not pass its [mark](../marks.md), and `replace` vouches for nothing, so only two stores are vouched for, and the cluster waits for the disks.

**The limit** is that of [any image](old-disks-with-no-proof-publish-a-revoked-state.md) from [the window](../../docs/promises.md#the-window).

**Checked** by a second reader: the three stores that are left hold the same bytes and marks as three sound ones beside two dead disks, so any rule that refuses here also strands those. The lost stores' marks could tell of a later vote only if one had landed after it, which the window does not promise. One test shows the wait outside the window, and the other the revoked close inside it.
