# Nodes that catch up without headers ahead make a claim pay most of its HTLC

- State: open
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `old_blocks_that_come_without_headers_ahead_raise_no_fee` in `crates/claims/tests/chain/climbs.rs`

**How it showed.** Nodes got 18 old blocks at one a second, each with its header, as from an upstream node that is itself catching up. A timeout paid 4,275,000 of 5,000,000 sat, although no block was mined meanwhile.

**Cause.** An old block is known only by a header that is ahead of it (`claims/src/tracker/blocks.rs`), so each counts as a miss.

**Tried.** No change yet. A block's time is the miner's word and may be hours off. Not counting blocks that come seconds apart would stop the climb past a pin wherever blocks really are that fast.
