# After a failover, an LDK node could report its own payment as failed while the payee could claim it

- State: fixed
- Harm: money
- Found by: an independent tester of the LDK connector
- Test: `a_standby_does_not_fail_its_own_payment_that_can_be_claimed` in `crates/ldk/tests/node/refunds.rs`

**How it showed.** The channel closed at a commitment that the standby lacked. LDK gave `PaymentFailed` for 2,000,000 sat, which the payee then claimed on chain. A node that retries pays twice.

**Cause.** As in [the refund after a failover](ldk-standby-refunds-paid.md), a step outlived its commit. An own payment fails without a signature, so the guard had nothing to withhold.

**Fix.** A step waits until a majority has its commit. `no_step_sets_out_before_its_commit_is_saved` in `crates/ldk/tests/node/store.rs` fails without it.
