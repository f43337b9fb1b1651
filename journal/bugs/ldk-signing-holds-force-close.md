# On full disks, an LDK channel whose cooperative close waited for its signature could not be force-closed

- State: fixed
- Harm: stops
- Found by: an independent tester of the connectors
- Test: `a_cooperative_close_that_waits_for_room_can_be_forced` in `crates/ldk/tests/node/full_disks.rs`

**How it showed.** The disks filled between our `shutdown` and the peer's answer. `force_close` returned, and 20 blocks later the cluster still had the channel open.

**Cause.** The channel's worker [gave up only a step](ldk-step-holds-force-close.md) for a force close. The signing waited for a commit that full disks never take.

**Fix.** All other work gives way to a force close after a second.

**Cost.** None.
