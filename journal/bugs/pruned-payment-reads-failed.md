# A payment that the peer claimed on chain reads as failed once the channel is pruned

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of other projects' public bug reports and Bitcoin's documents
- Test: `a_pruned_channel_keeps_the_preimages_that_we_paid_for` in `crates/claims/tests/chain/refunds.rs`

**How it showed.** The node paid 1,000,000 sat of its own and was then down for 110 blocks. The peer claimed the HTLC on chain, and the replicas were restarted one by one. The channel then read as closed with no preimage, which the guide defines as failed.

**Cause.** A tombstone kept nothing, and events are only in memory.

**Fix.** A tombstone keeps the preimages of the HTLCs that we offered. Tombstones merge by union and are copied when they differ, so one replica that saw the claim is enough.

**Cost.** 33 bytes for each such preimage, for ever. The format is the same. A replica of 0.3.0 drops them from its own tombstones, and copies them once it is upgraded.
