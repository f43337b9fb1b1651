# After a blackout, a revocation was thrown away if its call also held a fact that was of no use

- State: fixed
- Harm: money
- Found by: an independent tester of the core protocol
- Test: `doubted_replicas_keep_every_true_fact_of_a_set_that_has_false_ones` in `crates/consensus/tests/protocol/preimages.rs`

**How it showed.** Three replicas were back from a blackout, connected and doubted. `SaveFacts` held a revocation and the preimage of a trimmed HTLC, and ended as unknown. Nothing was kept, and a cheat with 5,998,778 sat went unpunished.

**Cause.** One bad fact makes a replica drop its whole set. The client leaves the bad one out only after a refusal, which takes three trusted replicas.

**Fix.** While too few trusted replicas can decide a set, the writer also sends each of its facts alone, and does so again when the call gives up. That works with replicas of 0.3.0 too.

**Cost.** Such a call never ends as refused, since part of it may be kept. It ends as unknown, and the next try gets the refusal.
