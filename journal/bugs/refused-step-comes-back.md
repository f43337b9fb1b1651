# A step that was refused, or that a read did not show, came back and closed its channel

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of clients' records under load
- Test: `a_step_that_a_read_has_not_shown_never_appears` in `crates/quorum/tests/protocol/writers/tails.rs`

**How it showed.** A forward reached two replicas, whose zone then failed with the gateway. Sent again, it was refused, and a read did not show it. When the two returned their tail spread, and its HTLC force-closed the idle channel.

**Cause.** A new writer whose majority had no tail left nothing that outranked one.

**Fix.** Before a read's answer or a final refusal, the writer waits up to 250 ms for all five. If one is missing, it saves our newest commitment again as a filler.
A mark in each record would have kept `seq` still, but replicas of 0.3.0 could not read it.

**Cost.** With a replica away, a new writer's first read or refusal of a channel takes two more round trips and a flush, and raises `seq` by one. A node that ignores the `seq` of its reads is refused as out of order after a second such restart, and must read again.
