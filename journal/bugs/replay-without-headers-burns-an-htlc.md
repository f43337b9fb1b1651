# Nodes that caught up without headers ahead made a claim pay most of its HTLC

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `old_blocks_that_come_without_headers_ahead_raise_no_fee` in `crates/claims/tests/chain/climbs/catch_ups.rs`

**How it showed.** Nodes got 18 old blocks at one a second, each with its header, as from an upstream node that is itself catching up. A timeout paid 4,275,000 of 5,000,000 sat, although no block was mined meanwhile.

**Cause.** An old block was known only by a header that is ahead of it, so each counted as a miss.

**Fix.** A block that is dated over 2 minutes ago, and comes within a minute of the last, begins a catch-up. Its misses are [set aside like an outage's](outage-and-a-fraction-burn-an-htlc.md). So a false date or a wrong clock only puts them off until a block takes over a minute, or the HTLC has no block to spare. A catch-up that goes past that height [still burns the HTLC](long-outage-burns-an-htlc.md), and so does [one with a slow block](slow-block-in-a-catch-up-burns.md).

**Cost.** A claim that really is pinned wins one block later. While blocks come under a minute apart and seem old, it does not climb until its last blocks, and [may then pay 85% of its HTLC](set-aside-misses-help-a-pin.md).

**Limit.** The tester's 18 blocks were mined in one second, 4 s before the catch-up. Nothing tells those from new blocks that pass over a pinned claim, so the test now dates them ten minutes apart.
