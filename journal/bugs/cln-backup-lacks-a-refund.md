# A Core Lightning backup that lacks only a refund passes for level, and pays the refunded HTLC onward

- State: open
- Harm: money
- Found by: a tester of the connectors
- Test: `a_backup_that_lacks_only_a_refund_is_old` in `crates/cln/tests/scripted/restores.rs`

**How it showed.** The restored node forwarded 500,000 sat, and the payer published the commitment without them.

**Cause.** A refund moves the peer's commitment first, and the start looked there only for offers.
