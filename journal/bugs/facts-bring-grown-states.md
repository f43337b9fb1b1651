# With a zone's disks full and a third replica away, preimages on hundreds of channels that have since been jammed use up the reserve

- State: fixed
- Harm: money
- Found by: a developer, while fixing the same for votes
- Test: `facts_take_no_more_from_a_needed_replica_than_it_had_reserved` in `crates/consensus/tests/protocol/reserve.rs`

**How it showed.** A zone filled, ten channels then came to hold 100 HTLCs each, and a third replica stopped. A preimage on each had the full replicas log all ten states.
Hundreds of states with 966 HTLCs would [take the reserve](grown-states-outgrow-reserve.md), and no channel could then be frozen. Room on one disk, or the third replica's return, ends it.

**Cause.** A fact is saved by three replicas, and each checks it against a state that it has stored.

On real processes, 60 channels that had grown to 400 HTLCs cost each full replica 8 MB as they closed. The node's preimages brought each frozen record, which holds its state twice.

**Fix.** A full replica [logs no more of a channel's states than it has reserved for](../reserve-room.md). It checks a fact against a copy in memory, and marks its preimages to be kept until it has caught up. The same closes take 0.2 MB.
