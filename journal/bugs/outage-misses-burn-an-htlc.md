# After an outage of three replicas and a mild rise in fees, a claim paid 85% of its HTLC

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `dearer_blocks_that_pass_without_a_majority_are_no_pin` in `crates/claims/tests/chain/climbs/outages.rs`

**How it showed.** A timeout waited at 10 sat/vB while 17 blocks asked 20. When the majority was back it paid 4,275,000 sat, where 5,147 would do. Release 0.3.0 does the same.

**Cause.** The two that were left counted each block as a miss, and their first bid had doubled for each.

**Fix.** While a replica hears no majority, a block that asked more than the claim paid is no miss (`claims/src/broadcaster/attempts.rs`). One that asked less still is.
