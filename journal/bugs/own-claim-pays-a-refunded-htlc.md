# A replica that had missed an update took our own claim for the peer's, and told a refunded HTLC as paid

- State: fixed
- Harm: wrong answer
- Found by: a tester
- Test: `a_replica_that_has_missed_both_takes_our_claim_for_no_payment` and `a_claim_in_the_mempool_pays_only_the_outputs_that_it_spends` in `crates/claims/tests/chain/outcomes.rs`

**How it showed.** One hash was both offered and received on a channel that closed while a replica was cut off. The cluster took the offered 300,000 sat back, but the node got `Preimage` and no `HtlcFailed`. With only a received HTLC, 31 of 38 random loads had a false `Preimage`.

**Cause.** Any preimage that spent an output which the replica could not list counted as the peer's. In the mempool, any preimage in any input of the spender paid every open HTLC with its hash.

**Fix.** `Closure::opened_by` judges one input against the output that it spends, for blocks and the mempool alike. An unlisted output's script shows whose commitment it is on, by the revocation key, and only that owner's witness has five items. Replicas gossip only what passes this test.
Merely spreading an unlisted output's preimage would never report a real payment after lost updates.
