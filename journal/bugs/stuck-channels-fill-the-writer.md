# When over 16,384 channels have no majority, their updates shut out the channels that have one

- State: open
- Harm: stops
- Found by: a developer, under load
- Test: `channels_that_have_no_majority_leave_room_for_one_that_has` in `crates/quorum/tests/protocol/backlog.rs`

**How it showed.** A rejoin that two failures interrupt leaves a replica trusted for only some channels. Updates of the others wait in the writer, and then those of sound channels are refused as overloaded.

**Cause.** A lane keeps its place until its read or update ends.

**Tried.** Stuck channels have their own part of the window, but not of the writer's lanes. A lane that has sent no update could be dropped when its caller gives up.
