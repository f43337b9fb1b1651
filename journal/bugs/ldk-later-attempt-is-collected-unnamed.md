# An attempt that came after an LDK node's claim, and that it refused, was collected with no alarm

- State: fixed
- Harm: wrong answer
- Found by: a tester
- Test: `an_attempt_that_is_refused_after_the_claim_is_named` in `crates/ldk/tests/node/claims.rs`

**How it showed.** The node claimed a payment while its payer was away, and then refused a second one for that invoice, whose payer was away too. The first payer returned. The cluster later took the second one's 500,000 sat, and nothing named them.

**Cause.** Only a claim noted what it left out. LDK shows the preimage again when the payer returns, and it then goes to every channel with that hash.

**Fix.** Then, and at each block, the guard notes every HTLC that LDK has failed on an open channel that has been sent its preimage. That costs one listing of the channels for each block.

**Left.** A node that is killed between the preimage and the note's commit may raise no alarm.
