# An LDK router forwarded with an empty fee wallet, and for a moment after each start whatever the cluster said

- State: fixed
- Harm: money
- Found by: an independent tester of the LDK connector
- Test: `no_forward_can_be_made_on_a_wallet_too_small_for_one` in `crates/claims/tests/chain/forwards/wallet.rs`, `the_first_forward_after_a_start_is_declined` in `crates/ldk/tests/node/declines.rs`

**How it showed.** With 0 sat in the wallet at 50 sat/vB, the node forwarded 20 of 20 payments, and declined only afterwards.

**Cause.** The guard asks `may_forward` with no HTLCs. That cost nothing, so any wallet covered it while nothing was pending. A start also went on before the first answer, which could take 4 s.

**Fix.** The question stands for one forward, and is answered from the last measure. A start waits for its answer.

**Cost.** A start takes up to 4 s longer while no replica sees the chain.
