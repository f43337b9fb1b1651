# A Core Lightning backup that lacks only a refund passes for level, and pays the refunded HTLC onward

- State: fixed
- Harm: money
- Found by: a tester of the connectors
- Test: `a_backup_that_lacks_only_a_refund_is_old` in `crates/cln/tests/scripted/restores.rs`

**How it showed.** The restored node forwarded 500,000 sat, and the payer published the commitment without them.

**Cause.** A refund moves the peer's commitment first, and the start looked there only for offers.

**Fix.** A database is also old if the peer's newest commitment has dropped an HTLC that it has as undecided. One that may only be trimmed there does not count.
