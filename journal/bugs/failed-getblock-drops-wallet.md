# A passing failure of `getblock` throws the fee wallet away until a new scan ends

- State: fixed
- Harm: stops
- Found by: an independent tester of suspected losses
- Test: `test_a_passing_failure_does_not_throw_the_wallet_away` in `testing/faults/tests/test_chain_wallet.py`, and `the_fee_coins_serve_on_after_a_block_that_could_not_be_read` in `crates/claims/tests/chain/nodes.rs`

**How it showed.** After 2 s of outage and one 503, forwards were refused and a close got no fee for the 60 s of a scan.

**Cause.** Any failure that has lasted 1 s allows a skip at the next error, and a skip resets the wallet (`claims/src/tracker/follower.rs`, `blocks.rs`).

**Fix.** After a block that could not be read, the known coins are looked up and serve on. A scan for further ones runs meanwhile.

**Cost.** Change that the unread block paid to the wallet is still unused until that scan ends.
