# One flush of over 8 MiB on a full disk hung the replica beside an unused reserve

- State: fixed
- Harm: money
- Found by: a tester who checked a record of requests
- Test: `a_backlog_that_is_longer_than_a_segment_is_flushed_on_a_full_disk` in `crates/store/tests/store/way_out.rs`

**How it showed.** Two disks were slow while they filled, and 10 MiB of puts waited. With a third replica down, no channel could be frozen, and an HTLC expired.

**Cause.** A frame held all that was waiting, and so had to grow its segment.

**Fix.** A backlog is flushed whenever it reaches a quarter of a segment, between two submissions.
