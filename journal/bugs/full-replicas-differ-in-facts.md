# On three full disks, one stored failure and a restart stopped every later `HtlcFailed`

- State: fixed
- Harm: stops
- Found by: an independent tester of the core
- Test: `three_full_replicas_stay_current_once_one_of_them_has_stored_a_failure` in `crates/consensus/tests/protocol/full_replicas.rs`

**How it showed.** With a zone down and the other disks full, five of six failures were not told at 11 to 23 blocks deep. No release had this bug.

**Cause.** [Failures are now stored](../outcomes.md), and a full replica copied no fact. So the three differed for good, and none counted as current.

**Fix.** A full replica copies a record that adds only facts, from the shared part of its reserve.
