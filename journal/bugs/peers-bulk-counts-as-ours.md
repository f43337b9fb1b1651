# A peer's bulky claims counted as ours, so a cheap pin won an HTLC of any size, and a rise in fees made a penalty late

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `a_peers_bulky_claims_do_not_end_the_climb_past_its_pin` in `crates/claims/tests/chain/climbs/bulk.rs`, and `a_cheaters_bulky_claims_hide_no_rise_from_a_penalty` in `crates/claims/tests/chain/climbs/bulk.rs`, and `a_block_of_our_own_penalties_does_not_end_the_climb_past_a_pin` in `crates/claims/tests/chain/climbs/bulk.rs`, and `bulky_spends_of_false_fundings_hide_no_rise_from_a_penalty` in `crates/claims/tests/chain/climbs/bulk.rs`

**How it showed.** The peer pinned an HTLC of 50,000,000 sat at the miner for 135,000, and filled half of every eighth block with padded claims on tiny HTLCs. Our bid never passed 76,000 sat. The same bulk in every block held a penalty at 4 sat/vB for six blocks that asked 10.

**Cause.** Any transaction that spent a watched output counted as ours. A block that is half ours is not read for its rate, and took every claim's climb back to its start.

**Fix.** A transaction is ours if it has a fee coin. So is a close that we signed, and one that spends only outputs of closes and pays only us or is a penalty (`claims/src/tracker/blocks.rs`). A block that is really half ours only pauses the climb of a claim that the peer may be pinning.
