# A peer's `shutdown` can overtake its own HTLC, which forces the close of an LDK channel

- State: open
- Harm: stops
- Found by: a test that failed now and then
- Test: `the_history_limit_forces_no_close` in `crates/ldk/tests/node/limits.rs`

**How it showed.** In about one run in six on a busy machine. The guard began a cooperative close while the peer was paying. The peer answered with `shutdown`, then sent an HTLC, and LDK closed by force.

**Cause.** The peer is a stock LDK that persists in the background, and has [the bug](ldk-shutdown-overtakes-htlc.md) that the handler covers on our side. It breaks BOLT 2.

**Tried.** Nothing yet. The handler could hold a peer's `shutdown` back for a moment, but nothing tells it whether an HTLC will follow.
