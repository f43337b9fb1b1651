# A Core Lightning node on a bundle from `node add` force-closed every guarded channel at its first restart

- State: fixed
- Harm: stops
- Found by: an independent tester
- Test: `life::an_opening_that_a_crash_has_ended_leaves_its_row_free` in `crates/cln/tests/scripted`, and `test_an_added_nodes_restart_closes_no_channel` in `testing/faults/tests/test_cln_starts.py`

**Cause.** The signer tries each step on its own copy of the state, under the first node's name for the channel. After a restart that copy comes from the cluster, with the real name, so every step looked like another channel's.

**Fix.** It uses the name of the state before. All scripted scenes now run on an added node, and the live ones on the first.
