# Each closed channel seems to keep 1.9 KiB of a running replica's memory

- State: limit
- Harm: minor
- Found by: a review
- Test: `a_pruned_channel_keeps_under_800_bytes` in `crates/claims/tests/chain/memory.rs`

**How it showed.** 54,000 channels were opened, closed and pruned in waves of 1,500. A replica grew by about 2.1 KiB for each at first, and by 1.1 KiB towards the end.

**Cause.** It is no leak. A counting allocator with backtraces put the growth into four buffers of a fixed size, which fill as channels pass: recent changes (24 MiB), parsed basepoints (16), recent events (14) and next points (5).
Only the tombstone stays, at about 350 bytes with its index and summary, and a restart keeps that too.

**The bound.** Those buffers have a fixed length. A tombstone must stay, or an old disk would bring its channel back.

**What a review found.** More than a third was not needed. Each entry in the log of changes kept its seal's summary, and each event took the room of the largest kind.
An entry now gives its seal up after a second, and events are kept encoded. Together that took the test's figure from 884 bytes to 561.
A tombstone is also a whole record with a summary, of which its name, its preimages and its outcome are needed. A table of their own could save about 250 bytes more, and would change every reader of the records.
