# Frequent new subscribers hold up the events of an open stream

- State: fixed
- Harm: stops
- Found by: a reading of the code
- Test: `frequent_subscribers_hold_up_no_new_event_and_get_the_old_ones` in `crates/claims/tests/chain/streams.rs`

**How it showed.** With 20,000 old events, flushes of 100 ms and a new subscriber every half second, no new event arrived.

**Cause.** Each subscription sent the writer back to the oldest event of every replica.

**Fix.** Old events are read apart from new ones, and a pass over them ends before the next begins.

**Cost.** A new subscriber may get a new event before an old one.
