# Two replicas that answer one rival with different batches overpay

- State: fixed
- Harm: money
- Found by: the simulator's sieges
- Test: `our_answer_to_a_rival_on_one_output_does_not_set_the_rate_for_its_batch` in `crates/claims/tests/chain/resending.rs`

**How it showed.** One replica replaced its own small transaction, at the same rate, with one on six outputs, for 3,915,167 sat.

**Cause.** It regrouped for another's transaction that could never have replaced the one in its node (`claims/src/broadcaster/spends.rs`).

**Fix.** It keeps its node's batch unless the other pays a higher rate.
