# An LDK node could not be paid for an invoice whose first attempt had expired

- State: fixed
- Harm: stops
- Found by: a tester
- Test: `an_expired_attempt_bars_no_retry` in `crates/ldk/tests/node/claims.rs`

**How it showed.** The retry had 80 blocks left, and the guard failed it as expired.

**Cause.** `may_settle` was asked about every HTLC with the hash, also one that LDK had failed long ago.

**Fix.** It is not asked about one that is past LDK's deadline, by the height of the saved manager. The cluster's height would not do, since a node that lags must still be declined.
