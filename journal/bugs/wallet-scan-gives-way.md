# After a restart on a full machine, urgent claims waited for a scan of the fee wallet that gave way to updates

- State: fixed
- Harm: money
- Found by: a developer, who traced a restart amid 10,000 closes
- Test: `a_close_near_its_deadline_waits_for_no_scan_that_gives_way_to_updates` in `crates/claims/tests/chain/slowness.rs`

**How it showed.** On overloaded cores, commitments went out without children for 10 s after all five had restarted. Three blocks took none.

**Cause.** No claim gets a fee coin before the scan, which ran on a thread of low priority.

**Fix.** It runs at the usual priority (`claims/src/task.rs`).
