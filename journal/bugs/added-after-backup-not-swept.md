# Restored stores never sweep the balances of a node that was added after the backup

- State: fixed
- Harm: money
- Found by: a tester of many nodes
- Test: `testing/faults/tests/test_added_after_backup_not_swept.py`

**How it showed.** Paris reaches all five replicas. 157 blocks after its peer's close, its 3,000,000 sat are unspent, with no pending claim. The first node's equally unknown channel is swept. It takes all five stores or images restored from before `node add`.

**Cause.** The code in crates/consensus/src/serve/epochs.rs sends `Notice::AddedNode` only with a promise, which doubted stores never give. By reading, `watch_for` (crates/claims/src/tracker/strays.rs) also starts no scan, so earlier closes stay missed.

**Fix.** A node's payment keys are watched once its certificate connects or a record names it, and new keys call for a scan. A doubted store writes nothing of it, so after a restart the node has to connect again, or `recover` be run.

**Cost.** One more scan on each replica when a node is added. A withdrawal waits for it, and claims do not.
