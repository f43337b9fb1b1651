# The need in `status` was up to 44% too low for HTLCs of many expiries or sizes

- State: fixed
- Harm: money
- Found by: an independent tester of the clients
- Test: `the_need_counts_a_transaction_for_each_expiry_and_size` in `crates/claims/tests/chain/reserve.rs`

**How it showed.** At 50 sat/vB, `status` named a need of 332,680 sat for 40 offered HTLCs of a closed channel. Their timeouts took 593,520. The warning and the alarm go by that need.

**Cause.** Each HTLC was counted as if all shared one transaction. Only those of one expiry and one power of two do, and each transaction takes a fee coin and change.

**Fix.** The need counts each transaction (`channel/src/batching.rs`, `claims/src/resolver/forecast.rs`).

**Cost.** The need is 112 vB higher for each transaction, so the warning comes sooner, and a withdrawal may leave more.
