# For a minute after all five machines reboot, with a replica away, a step that a read did not show can come back

- State: fixed
- Harm: wrong answer
- Found by: a developer
- Test: `a_step_that_a_read_has_not_shown_just_after_a_blackout_never_appears` in `crates/consensus/tests/protocol/writers/tails.rs`

**How it showed.** Only in a test. A gateway dies with a step on replicas that then go away. Its successor's read lacks the step, and a later writer adopts it.

**Cause.** Only an update in its place outranked an unseen tail, and on stores that may be backups [that would fork the channel](read-forks-restored-channel.md). So in that minute nothing did.

**Fix.** A [veto](read-forks-restored-channel-later.md) outranks the tail and forks nothing, so it is flushed in that minute too. [Three cases](unvetoed-step-comes-back.md) still have no veto.
