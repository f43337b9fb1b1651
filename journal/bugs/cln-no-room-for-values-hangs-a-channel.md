# With no room for values, one forward hung an unguarded Core Lightning channel until it closed

- State: fixed
- Harm: stops
- Found by: a tester of the latest fixes
- Test: `a_forward_with_no_room_for_its_value_is_declined` in `crates/cln/tests/scripted/unguarded.rs`

**How it showed.** With 200 MiB free on each replica, an unguarded channel sent nothing after its first forward from a guarded one, and closed at the HTLC's deadline. 0.5.0 did not have this bug.

**Cause.** [An earlier fix](cln-backup-lacks-unguarded-forward.md) holds the commitment until a value is saved, and repeated a refused put for ever.

**Fix.** The value is also put before each such forward is admitted, and a refusal declines the forward. The later put has the same length, so the quota lets it pass.

**Cost.** One more listing and put for each such forward. The channel still waits if the majority is lost, or the disks become full, between the two puts.
