# Blanks after the RPC password became part of it

- State: fixed
- Harm: minor
- Found by: a review that worked from the manual
- Test: `crates/bitcoind/src/login.rs`

**How it showed.** `ledger` sent Bitcoin Core the password with a space and a tab after it.

**Cause.** Only a cookie's line was trimmed.

**Fix.** The end of either line is trimmed.
