# During a rolling upgrade, a replica of 0.5.0 could close a channel that its node had put in doubt

- State: fixed
- Harm: revoked state
- Found by: a developer, by reading
- Test: `a_replica_of_0_5_0_gets_no_majority_for_a_channel_in_doubt` in `crates/consensus/tests/protocol/doubts.rs`

**How it showed.** Three upgraded replicas had saved the [doubt](../ldk-images.md#doubts). A stand-in for 0.5.0 took an order, and froze the channel.

**Cause.** That release cannot read the fact, so it was left out of the answers to its looks.

**Fix.** It freezes and sends a commitment only after a trusted look at three. A replica that has the doubt now refuses it that look, and the other two are too few. The rule is in `testing/model/src/doubts.rs`.

**Cost.** Only upgraded replicas freeze and prune such a channel after its peer's close. [Three of 0.5.0](old-majority-takes-no-doubt.md) still need nobody.
