# Full disks held an adopted channel's force close with all five replicas up, and a forward was lost

- State: fixed
- Harm: money
- Found by: a tester of the LDK router
- Test: `an_adopted_channel_is_closed_and_no_successor_resumes_it` in `crates/ldk/tests/node/full_disks.rs`

**How it showed.** LDK closed 36 blocks before an expiry, and never got its signature. The payer took back 2,000,000 sat.

**Cause.** The close waited for a note in the store's log, and full disks take no value.

**Fix.** Full disks do free a value. So each adopted channel gets one of a single byte, and freeing that stands in for the note, once the commitment itself is saved (`ldk/src/store/tokens.rs`). Letting the note use the disks' reserve would have given every node a way to spend that.

**Cost.** One value for each adopted channel, and a look-up for each key of a commit. Release 0.5.0 cannot read a store that has them.
