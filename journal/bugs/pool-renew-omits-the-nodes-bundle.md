# `pool renew` did not name the nodes' bundles that it had changed

- State: fixed
- Harm: minor
- Found by: a tester
- Test: `each_new_setting_reaches_the_bundles_that_are_named_or_is_named_itself` in `crates/pool/tests/pool/folder.rs`

**How it showed.** After `backup` was added to a pool, it named only hosts, controls and the operator, so no node copied its backup.

**Cause.** Whether a file in a cell's own folder had changed was dropped.

**Fix.** Each bundle with a new setting is named. `status` still does not warn of a node whose file lacks the `backup` that the replicas' has.
