# A successor that was not ready kept `pool upgrade` from applying the setting that it lacked

- State: fixed
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: `an_upgrade_mends_a_successor_that_is_never_ready` in `crates/pool/tests/pool/progress.rs`

**How it showed.** After a repair in a full cell, or a move to a host with a mistyped `host.chain`, the upgrade restarted nothing.

**Cause.** A move stayed the cell's work until its successor was ready, and only an idle cell restarts.

**Fix.** A restart, like a repair, waits only while the successor copies, which one with a full disk does not. A first attempt also interrupted sound copying, and the pool's property test refused it.
