# One payer that holds its payments can stop all forwards of an LDK node

- State: open
- Harm: stops
- Found by: the developers
- Test: `a_payer_leaves_room_for_another_although_the_node_asks_about_no_htlc` in `crates/claims/tests/chain/books.rs`, and `a_declined_payer_forgets_no_channel_and_can_still_pay_the_node` in `crates/ldk/tests/node/declines.rs`

**How it showed.** With 1,000,000 sat in the fee wallet, one channel's 50 held forwards use up the room. The recommended wallet takes about 18 such channels.

**Cause.** LDK asks nobody before it forwards. The connector declines by raising the onward channels' deltas, which stops every payer alike. So it cannot apply [the rule that leaves room](one-payer-stops-all-forwards.md).

**Tried.** 55a8189f had LDK park such a forward, and then failed it. That was undone, since [the failure was permanent](ldk-decline-erases-onward-channel.md). Left to try: give the guard the node's key, so that it can open the onion.

**The scene in `declines.rs`** has one payer, and shows only that a burst which the wallet cannot cover is declined whole. Its mark passes with any number under 48, so only the test in `books.rs` would notice a fix.
