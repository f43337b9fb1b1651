# The upgrade's steps leave the operator on the old `status`, which does not wait for the wallet's scan

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: none, since only the steps changed. `audit.upgrade` follows them

**How it showed.** With the operator's program still of 0.3.0, all five were upgraded in 3 s and scanned at once. Two forwards in three were refused until the scans ended.

**Cause.** The command works out readiness itself, and no step installed it.

**Fix.** The changelog and the runbook install it first. It works against replicas of 0.3.0, and with it none of 370 forwards was refused.
