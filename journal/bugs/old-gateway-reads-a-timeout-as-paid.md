# A gateway of 0.5.0 beside new replicas reads an HTLC that has timed out as paid after a retry

- State: fixed
- Harm: wrong answer
- Found by: a developer, by reading
- Test: `a_client_of_0_5_is_not_shown_the_preimage_of_a_retry` in `crates/claims/tests/chain/refunds.rs`

**Cause.** The client [hid the preimage](../outcomes.md), by the stored failures, which that release skips.

**Fix.** Each replica hides it too, in every record that it sends a client.
