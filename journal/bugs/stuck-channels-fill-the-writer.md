# When over 16,384 channels have no majority, their updates shut out the channels that have one

- State: fixed
- Harm: stops
- Found by: a developer, under load
- Test: `channels_that_have_no_majority_leave_room_for_one_that_has` in `crates/consensus/tests/protocol/backlog.rs`

**How it showed.** A rejoin that two failures interrupt leaves a replica trusted for only some channels. Updates of the others wait in the writer, and then those of sound channels are refused as overloaded.

**Cause.** A lane kept its place until its read or update ended, and so did its callers for 10 s.

**Fix.** Stuck channels no longer count towards the writer's 16,384. One that has sent no update is dropped once nobody waits for it. While under an eighth of the callers' places are free, a stuck channel's steps end at once, as overloaded or as unknown.

**Cost.** The writer can hold one stuck update for every channel that exists.
