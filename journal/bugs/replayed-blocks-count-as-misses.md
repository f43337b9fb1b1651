# Bitcoin nodes that caught up after an outage made a claim pay up to 85% of its HTLC, at a steady fee rate

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `old_blocks_that_nodes_catch_up_on_raise_no_fee` in `crates/claims/tests/chain/climbs/catch_ups.rs`

**How it showed.** All five nodes were away for 18 blocks, and then connected one a second. The timeout of an HTLC of 5,000,000 sat paid 4,275,000 where 2,587 would do. Release 0.3.0 does the same.

**Cause.** The claim went out at the first old block. Each further one counted as having passed it over, which looks like a pin and doubles the bid.

**Fix.** A block is a miss only if the node's best header has changed since the last one was read, or a minute has passed (`claims/src/tracker/blocks.rs`). A node that always trails its headers so still counts one miss for each block that is mined.

**Cost.** One more call for each block. Two blocks whose headers come together are one miss. The old blocks are still read for their rates.
