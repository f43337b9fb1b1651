# A peer's `shutdown` that overtakes its own HTLC by over half a second forces the close of a channel that the LDK node funds

- State: limit
- Harm: stops
- Found by: a test that failed now and then
- Test: `an_htlc_after_the_peers_shutdown_forces_no_close` in `crates/ldk/tests/node/history.rs`

**How it showed.** In about one run in six on a busy machine. The guard began a cooperative close while the peer was paying. The peer answered with `shutdown`, then sent an HTLC, and LDK closed by force.

**Cause.** The peer is a stock LDK that persists in the background, and has [the bug](ldk-shutdown-overtakes-htlc.md) that the handler covers on our side. It breaks BOLT 2.

**Tried.** The handler holds the peer's answer for half a second, and until the peer has signed for what it has added. The test's close is now cooperative. A close that we begin and fund takes up to a second longer.
No wait covers every peer: one with a slow disk and one with no HTLC send the same bytes, and the second waits for our `closing_signed`. Once LDK has had the `shutdown`, it refuses any HTLC.

**The bound.** That one channel closes by force, as the peer could have made it do anyway. Our balance is swept less the fees of the close, and the other channels go on.

**Fixed where the peer funds.** Its `shutdown` is held until its `closing_signed`, or for two minutes. `nor_does_a_funders_however_late` in the same file shows it.
