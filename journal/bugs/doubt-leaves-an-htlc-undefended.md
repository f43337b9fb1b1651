# Once an adopted peer has proved an LDK node's store old, even a sound cluster closes none of its channels for an HTLC until the operator acts

- State: open
- Harm: money
- Found by: a tester of the fixes
- Test: `a_sound_cluster_claims_an_htlc_although_its_node_has_doubted_it` in `crates/claims/tests/chain/lost_bids.rs`

**How it showed.** A node started on a backup that had been moved in. An HTLC of 1,000,000 sat on a guarded channel expired although its preimage was saved. Release 0.5.0 claims it. There is now [an alarm](ldk-doubt-raises-no-alarm.md).

**Cause.** The node's [doubt](../ldk-images.md#doubts) holds every close, since on whole images that would publish a revoked commitment. That is the worse loss, so the doubt stays.

**Left to try.** The node lifts the doubt on each channel whose own peer then shows it to be current, and raises none for a store that it has itself moved in.
