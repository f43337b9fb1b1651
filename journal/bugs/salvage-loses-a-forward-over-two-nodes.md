# Salvaging replicas lost a paid forward that had crossed two of the operator's nodes

- State: fixed
- Harm: money
- Found by: a tester of the operator's tools
- Test: `a_forward_over_both_ends_is_claimed_though_their_channel_cannot_close` in `crates/claims/tests/chain/both_ends.rs`

**How it showed.** The second node had paid the payee when three stores were lost. The payer closed, and timed out 1,000,000 sat, though both running stores held the preimage.

**Cause.** A preimage stays with its node, and crossed a channel between two of ours only through an HTLC output of its close. A salvaging cluster makes no close, and `recover` sweeps that funding output whole.

**Fix.** While updates may be lost, the search for preimages also takes those that one end holds for an HTLC that the other has offered. Like the rest of its finds they claim outputs of closed channels, and are saved only in a cluster that is proven behind.

**Not chosen.** Passing them on once the funding output is swept whole does nothing until `recover` runs with both backups. Saving them at the offering end would outlast a mere outage, and could close a channel for a payment that then fails.
