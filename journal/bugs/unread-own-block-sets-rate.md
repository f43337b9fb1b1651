# For a while before any release, an unread block of our own penalties set the rate

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes to fees
- Test: `test_replicas_that_start_do_not_take_a_block_of_our_penalties_for_the_market` in `testing/faults/tests/test_chain_fees.py`

**How it showed.** Penalties filled five blocks in a market of 10 sat/vB. After one restart of three replicas they paid 154 million sat, and with `getblock` refused 390 million, where 85 would do.

**Cause.** The first fix for [a start's stale estimate](start-bids-stale-estimate.md) took the rates of a block without knowing our share of it.

**Fix.** That fix is undone.
