# A cheater that names its revoked outputs as fundings makes a mass of penalties bid against themselves

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `penalties_on_outputs_that_are_named_as_fundings_do_not_pass_for_the_market` in `crates/claims/tests/chain/climbs/bulk.rs`

**How it showed.** At a steady 20 sat/vB, three blocks of penalties paid 41, 84 and 322 sat/vB. It takes more than a block of them.

**Cause.** Since c65d09c, a transaction with an input that any channel names as its funding is ours only if it is a close. A block of such penalties is then read for its rate, which is our own doubled bid.

**Fix.** Whatever spends only outputs of closes can be a sweep of ours, whoever else names them (`claims/src/tracker/blocks.rs`).
