# With flushes of over a second, a busy node gets no events

- State: fixed
- Harm: stops
- Found by: an independent tester of the clients and gateway
- Test: `events_come_while_every_flush_takes_over_a_second` in `crates/claims/tests/chain/streams.rs`

**How it showed.** With 1,200 ms a flush on all five disks, updates were saved and a read had the preimage that a block had shown, but the open stream carried nothing for 60 s.

**Cause.** A replica answers for its events after its next flush. The writer asked again after 1 s under a new id, and dropped every answer to an older one.

**Fix.** A request keeps its id until it is answered.
