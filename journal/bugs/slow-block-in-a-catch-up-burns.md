# If nodes catch up without headers ahead and one block takes over a minute, a claim may pay 85% of its HTLC

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `old_blocks_of_which_one_is_slow_to_come_raise_no_fee` in `crates/claims/tests/chain/climbs/catch_ups.rs`

**How it showed.** Nodes got 18 old blocks at one a second, each with its header, and one of the last took 65 s. A timeout paid 4,275,000 of 5,000,000 sat, with no pin and no block mined meanwhile. Without the stall it paid 2,602.

**Cause.** A block that comes over a minute after the last ends the catch-up, whatever its date. It passes for a test of the bid, so every miss that was set aside counts.

**Tried.** [The fix for catch-ups](replay-without-headers-burns-an-htlc.md) leaves this gap, and did not bring it in. It stays, since it mends an even catch-up. Going by dates alone was not tried: a false date or a fast clock would then [help a pin](set-aside-misses-help-a-pin.md) at any pace of blocks.

**Fix.** Under the [price rule](../price.md) no misses are saved up. The slow block still passes for a new one, but it is the claim's first miss. A claim that had missed a block before the catch-up, and was raised during it, climbs there, which is [a limit](slow-old-block-looks-like-a-pin.md).
