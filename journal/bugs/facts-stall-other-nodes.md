# One node's refused facts could stop every other node

- State: fixed
- Harm: security
- Found by: a tester of shared clusters
- Test: `preimages_for_many_channels_spread_a_few_at_a_time_and_are_saved_only_then` in `crates/consensus/tests/protocol/hostile_nodes.rs`

**How it showed.** A node opened 4,000 channels whose hashes began like those of 50 preimages, and kept sending these. Another node saved 0 to 4 updates in 15 s, against about 200.

**Cause.** Each preimage had every channel with its hash's first eight bytes read at once, under the replica's lock. None kept it, so each repeat cost the same. Finding late HTLCs scanned alike.

**Fix.** The indexes hold whole hashes, and late HTLCs have their own, so no work is in vain. True hashes could still make one long burst. So the work is charged to the node that owns the channels, which gets about half a millisecond in each tick. Its preimages are confirmed only once nothing is left.

Charging the asker would have let a node with many channels delay whoever pays it. With the allowance alone, a payer's look-alike hashes could have kept an honest node's backlog from ever ending.

**Cost.** 24 bytes of memory for each pending HTLC. Beyond the allowance a preimage reaches further channels some ticks later, and not in the first flush.
