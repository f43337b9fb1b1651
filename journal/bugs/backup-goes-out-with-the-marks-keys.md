# A node uploaded its backup with keys that could write the marks

- State: fixed
- Harm: security
- Found by: a tester of 0.7.0
- Test: `test_the_copy_outlasts_the_nodes_host_and_then_the_cluster` in `testing/faults/tests/test_backup_bucket.py`, and `keys_that_can_make_any_kind_of_put_beside_the_marks_are_refused` in `crates/marks/tests/marks.rs`

**How it showed.** The guard passed when the node's file had no `marks`, when the two URLs spelled one server differently, and under a policy that allows only conditional puts. A deleted bucket that the file still named stopped every upload.

**Cause.** The guard went by the node's own file, compared endpoints as text, and tried one plain put.

**Fix.** The replicas' statuses say where the marks are. The node tries all three kinds of put on that bucket's name at the backup's own provider, so its keys go nowhere else. A missing bucket is out of reach, and one of the same name counts only if it holds anything there. A tester found two bugs in this fix. A path in `AWS_ENDPOINT_URL` was read back from a status as the bucket, so the guard tried the wrong place (`keys_are_judged_at_the_marks_under_an_endpoints_path`). And it stopped backups at another provider, where now any lasting 4xx, or a list that finds no such bucket, means out of reach (`another_server_that_has_no_such_bucket_or_no_way_to_it_is_out_of_reach`).
