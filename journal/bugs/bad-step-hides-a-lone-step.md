# A refused step hides an earlier writer's step from a read, and it comes back

- State: fixed
- Harm: wrong answer
- Found by: a tester of the core
- Test: `a_step_that_an_invalid_one_has_hidden_from_a_read_never_appears` in `crates/consensus/tests/protocol/writers/denials.rs`

**How it showed.** A gateway died with a step on one replica, which a peer was copying over a slow line. The next gateway sent a step with a bad signature, and then read the channel. All five answered, and the read lacked the first step. A later read showed it.

**Cause.** A step is stored before its signatures are checked. The bad one replaced the lone tail and was then dropped. Five empty answers counted as decided, so no veto outranked the copy.

**Fix.** Once a replica has lost a tail, five empty answers [decide nothing](dead-writers-bad-step-hides-a-lone-step.md) on that channel until a veto is flushed. The refusal waits for it. A step that is only out of place is never stored, and still needs no veto: on restored stores one would stand against [the last update](last-update-gives-way.md).

**Cost.** One flush for such a refusal, at most once for each writer and channel.
