# A peer's `shutdown` can overtake its own HTLC, which forces the close of an LDK channel

- State: limit
- Harm: stops
- Found by: a test that failed now and then
- Test: `an_htlc_after_the_peers_shutdown_costs_only_a_forced_close` in `crates/ldk/tests/node/history.rs`

**How it showed.** In about one run in six on a busy machine. The guard began a cooperative close while the peer was paying. The peer answered with `shutdown`, then sent an HTLC, and LDK closed by force.

**Cause.** The peer is a stock LDK that persists in the background, and has [the bug](ldk-shutdown-overtakes-htlc.md) that the handler covers on our side. It breaks BOLT 2.

**Tried.** Nothing yet. The handler could hold a peer's `shutdown` back for a moment, but nothing tells it whether an HTLC will follow.

**The bound.** That one channel closes by force, as the peer could have made it do anyway. Our balance is swept less the fees of the close, and the other channels go on.
