# An opening that a read did not find can appear later as a channel

- State: fixed
- Harm: minor
- Found by: a developer
- Test: `an_opening_that_a_read_has_not_shown_never_appears` in `crates/consensus/tests/protocol/writers/tails.rs`

**How it showed.** Only in a test. An opening reached two replicas before its writer died. The next writer's read found no channel, and a later one did. Nobody got its signatures.

**Cause.** Unseen tails were outranked by repeating the channel's newest commitment, and a channel that is not open has none.

**Fix.** A [veto](read-forks-restored-channel-later.md) needs no state, so it voids an opening too.

**Cost.** With a replica away, a read of an unknown channel or a refused opening leaves an empty record.
