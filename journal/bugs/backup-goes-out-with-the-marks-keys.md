# A node uploaded its backup with keys that could write the marks

- State: fixed
- Harm: security
- Found by: a tester of 0.7.0
- Test: `test_the_copy_outlasts_the_nodes_host_and_then_the_cluster` in `testing/faults/tests/test_backup_bucket.py`, and `keys_that_can_make_any_kind_of_put_beside_the_marks_are_refused` in `crates/marks/tests/marks.rs`

**How it showed.** The guard passed when the node's file had no `marks`, when the two URLs spelled one server differently, and under a policy that allows only conditional puts. A deleted bucket that the file still named stopped every upload.

**Cause.** The guard went by the node's own file, compared endpoints as text, and tried one plain put.

**Fix.** The replicas' statuses say where the marks are. The node tries all three kinds of put on that bucket's name at the backup's own provider, so its keys go nowhere else. A missing bucket is out of reach, and one of the same name counts only if it holds anything there.
