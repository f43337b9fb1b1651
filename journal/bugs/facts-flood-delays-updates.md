# A flood of large `SaveFacts` calls held up other channels' updates

- State: fixed
- Harm: stops
- Found by: an independent tester of the guards and limits
- Test: `a_fact_that_a_call_repeats_is_sent_once` in `crates/consensus/tests/protocol/preimages.rs`

**How it showed.** 1,000 calls with 1,023 copies of a revocation each made updates wait up to 14 s. Calls of 484 preimages held them for 1 s.

**Cause.** Each copy cost every replica a curve multiplication, in the updates' queue, and the gateway let 1,024 such calls through at once.

**Fix.** The writer sends a repeated fact once, and the gateway passes only two calls of over 30 facts at a time.
