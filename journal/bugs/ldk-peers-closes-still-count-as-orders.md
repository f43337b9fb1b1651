# Some closes that a peer brings about still count as the LDK node's orders, so the fee wallet may pay more than the channel is worth

- State: fixed
- Harm: money
- Found by: a developer, by reading, and an independent tester of the fixes
- Test: `a_close_that_a_peer_stalls_is_no_order` in `crates/ldk/tests/node/unordered_closes.rs`, `a_close_that_ldk_begins_at_a_block_is_no_order` in `crates/ldk/tests/node/unordered_closes.rs`, `a_peers_error_is_no_order_after_a_crash` in `crates/ldk/tests/node/unordered_closes.rs`, `a_peers_error_is_no_order_though_no_replica_knows_the_height` in `crates/ldk/tests/node/unordered_closes.rs`

**How it showed.** In the tests, which check the seal and not the fee. Three closes were sealed as orders: for an HTLC of 100 sat that the peer let expire, for a peer's `error` just before a crash, and for one that came while no replica knew the height.
On real processes a peer sent `shutdown` on 22 channels that held 1,000 sat of ours each, and then no `closing_signed`. LDK's timer closed them, which took the wallet from 500,000 to 15,418 sat, and a forward of 2,000,000 sat went unclaimed.

**Cause.** The guard [tells a peer's close from an order](ldk-peers-errors-drain-the-wallet.md) only while LDK handles the peer's message, and keeps that only in memory. A seal cannot be both undated and unasked. A close that LDK begins at a timer tick counts as an order too.

**Tried.** No fix. The node gives LDK its blocks and its orders past the guard, and LDK asks its signer alike for both. The other two need a new field in the node's record and in the seal.

**Fix.** The default is turned round. No close is an order unless the application calls `Guard::force_close`, which notes that in the channel's record, so that it outlives a crash. A seal can now be both undated and unasked.
