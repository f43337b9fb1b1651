# The peer's own dust, failed in the same commitment, hides our money in the fee

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes for the fee limit
- Test: `the_peers_dust_that_is_failed_makes_no_room_for_ours` in `crates/consensus/tests/protocol/fee_limit.rs`

**How it showed.** Four times, one commitment settled 60,000 sat, failed as much of the peer's dust, and offered as much of ours. A miner got 240,000 sat of ours, where the limit was 133,333.

**Cause.** What a settled HTLC hides was charged only as far as the whole fee grew.

**Fix.** An HTLC that was alone with its hash when its preimage was saved is charged in full (`policy/src/ledger/claimable.rs`). So is a received one that only the peer trims, once the fee has grown at all.
Where we fund, dust that returns to the peer's balance counts as room that we have taken.

**Cost.** If the node fails such an HTLC after all, as when the preimage was for a trimmed one with the same hash, it counts as our money in the fee. That matters only while the peer's own fee is over the limit.
HTLCs that share a hash, or whose preimage an earlier writer saved, can still be masked, as in `received-dust-hides-ours`.

**Since.** That mechanism has gone: the node [declares its part of the fee](../fee-share.md).
