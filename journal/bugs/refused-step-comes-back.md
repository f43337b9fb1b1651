# A step that was refused, or that a read did not show, came back and closed its channel

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of clients' records under load
- Test: `a_step_that_a_read_has_not_shown_never_appears` in `crates/consensus/tests/protocol/writers/tails.rs`

**How it showed.** A forward reached two replicas, whose zone then failed with the gateway. Sent again, it was refused, and a read did not show it. When the two returned their tail spread, and its HTLC force-closed the idle channel.

**Cause.** A new writer whose majority had no tail left nothing that outranked one.

**Fix.** Before a read's answer or a final refusal, the writer waits up to 250 ms for all five. If one is missing, it has a majority flush a veto, which voids earlier writers' tails.
At first it saved our newest commitment again instead, which [forked restored stores](read-forks-restored-channel-later.md).

**Cost.** With a replica away, a new writer's first read or refusal of a channel takes one more round trip and a flush.
