# After a recovery, Core Lightning pays onward an HTLC that it has refunded since the backup

- State: fixed
- Harm: money
- Found by: a tester of the connectors
- Test: `a_recovery_forwards_nothing_that_was_refunded` in `crates/cln/tests/scripted/restores.rs`

**How it showed.** The node replayed an HTLC of its closed channel, and paid 500,000 sat onward.

**Cause.** The cluster declines a forward from a closed channel only if its newest state has the hash.

**Fix.** The connector declines every forward from a guarded channel that is closing. An HTLC that a recovered channel no longer has is failed in `htlc_accepted`, so it pays no invoice either.
