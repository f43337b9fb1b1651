# A seal that waited for a proof kept the node from starting, so another channel's revoked commitment was published

- State: fixed
- Harm: revoked state
- Found by: a tester of the fixes
- Test: `a_seal_that_waits_is_read_at_once_as_undecided` in `crates/consensus/tests/protocol/held_closes.rs`

**How it showed.** Whole images had caught an unordered freeze before its choice. An LDK node's start took 59 s, so no peer could show its proof in time. No release had this bug.

**Cause.** [Holding such a seal](unordered-close-skips-the-proof-wait.md) also held every read of its channel, and the node reads all channels before it lets a peer in. We had seen that, and wrongly took it for a mere delay.

**Fix.** The replicas decline to decide that channel, so the read shows it at once as undecided.

**Cost.** Until the wait ends, a new writer's steps for it are refused as if there were no majority.
