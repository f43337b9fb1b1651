# With a zone's disks full and a third replica away, preimages on hundreds of channels that have since been jammed use up the reserve

- State: open
- Harm: money
- Found by: a developer, while fixing the same for votes
- Test: `facts_take_no_more_from_a_needed_replica_than_it_had_reserved` in `crates/quorum/tests/protocol/disks.rs`

**How it showed.** A zone filled, ten channels then came to hold 100 HTLCs each, and a third replica stopped. A preimage on each had the full replicas log all ten states.
Hundreds of states with 966 HTLCs would [take the reserve](grown-states-outgrow-reserve.md), and no channel could then be frozen. Room on one disk, or the third replica's return, ends it.

**Cause.** A fact is saved by three replicas, and each checks it against a state that it has stored.

**Tried.** Refusing the fact loses that HTLC for certain. A full replica could keep it on the word of one that has checked it, which takes a second round that the writer does not have.

**Also seen.** On real processes, 60 channels that had grown to 400 HTLCs were closed with a zone full and a third replica stopped. All confirmed in 2 blocks, but each full replica still logged about 7.5 MB, which is what those states take twice. Whether facts or another path brought them has not been found.
