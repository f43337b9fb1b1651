# With a zone's disks full and a third replica away, closing hundreds of channels that have since been jammed uses up the reserve

- State: fixed
- Harm: money
- Found by: an independent tester of the core
- Test: `closes_take_no_more_from_a_needed_replica_than_it_had_reserved` in `crates/consensus/tests/protocol/reserve.rs`

**How it showed.** A zone filled, 500 channels then came to hold 966 HTLCs each, and a third replica stopped. Their closes took both reserves, and another channel's HTLC of 3,000,000 sat was never closed for. Room on one disk, or the third replica's return, ends it.

**Cause.** A vote must store the state that it is for, and a full disk's reserve cannot grow with states that the replica has missed.

**Tried.** Sparing [the votes that are not needed](needless-votes-burn-full-reserve.md) mends the case with three others up. Refusing large states near the end of the reserve was weighed: those channels are sealed by then, and would lose their own HTLCs. A reserve for the largest state of every channel is 4 GB for 40,000.
What is left is a vote that stores only the state's digest, with the state fetched from a replica that saved it. That changes the freeze's safety rule and two formats, and needs the model check.

**Fix.** A full replica's vote [names a saved state by its digest](../named-votes.md), and [no other path](../reserve-room.md) logs such a state.
