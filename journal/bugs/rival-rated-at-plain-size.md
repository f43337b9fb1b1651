# A rival with many signature checks looks dearer to outbid than it is

- State: fixed
- Harm: minor
- Found by: a reading of the code
- Test: `a_transaction_with_many_signature_checks_is_rated_at_the_size_that_the_node_counts` in `crates/bitcoind/tests/core_replies.rs`

**How it showed.** By reading. The simulated chain does not count signature checks.

**Cause.** A rival's rate was its fee over its weight. Core rates it by a size that grows with its signature checks (`claims/src/broadcaster/survey.rs`).

**Fix.** The rate is taken from the `vsize` of `getmempoolentry`, which is that size.
