# After a long cut, a waiting forward was signed although the payer had taken its HTLC back

- State: fixed
- Harm: money
- Found by: an independent tester of the connectors
- Test: `a_forward_that_expires_while_its_step_waits_gets_no_signature` in `crates/claims/tests/chain/forwards.rs`, and `a_forward_that_is_stale_once_it_is_saved_is_not_signed` in `crates/cln/tests/scripted/unguarded.rs`

**How it showed.** An LDK router's site was cut off just as it had made a forward of 900,000 sat. The payer was refunded on chain. When the cut ended, the step was saved and signed, and the payee claimed. A standby on a late Bitcoin node sent one from LDK's holding cell in the same way.

**Cause.** A forward was judged once, however long its step then waited.

**Fix.** The writer hands out no signatures for an offer that the holder's commitment lacks, once half of the node's delta has passed since its expiry. With no current height it goes by [the age of the last](../heights.md). Core Lightning holds a forward over an unguarded channel by the same rule. Judging the step again would not do: one that has gone out has to be seen through, and may be saved already. So the answer is `Unknown`, which stays true.

**The first fix** withheld from the expiry on, and took an unknown height for 0. A tester showed that a node which lagged by four blocks then lost a channel to any payer, and that the signatures left whenever the height was unknown.

**Cost.** That channel takes no more steps, and closes.

**Not covered.** A node that is [paused with the signatures in hand](paused-node-sends-a-stale-forward.md).
