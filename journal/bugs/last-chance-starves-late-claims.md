# With a full fee wallet, one channel's HTLCs in their last chance keep every coin from an overdue forward

- State: fixed
- Harm: money
- Found by: a tester of claims on chain
- Test: `a_late_htlc_gets_the_coins_that_those_in_their_last_chance_leave` in `crates/claims/tests/chain/last_blocks.rs`

**How it showed.** After an outage, 25 HTLCs of one channel had two blocks left. Another channel's overdue close got no coin for those two blocks while over 120 lay free, and a forward of 2,000,000 sat was lost. 0.5.0 wins it.

**Cause.** [The rehearsal](../last-blocks.md) also runs in a large wallet, if no one coin pays for the dearest transaction. Whenever it had dealt a coin, late claims got none.

**Fix.** They get the coins that neither of the rehearsed blocks takes.

**Cost.** None known.
