# A Core Lightning that was restored with its folder started beside a cluster that did not serve, and published a revoked commitment

- State: fixed
- Harm: revoked state
- Found by: a tester, on a real node
- Test: `a_copy_of_the_whole_node_does_not_start_in_an_outage` and `a_node_that_was_found_old_does_not_start_in_an_outage` in `crates/cln/tests/scripted/old_state.rs`

**How it showed.** The node's directory came back from a backup, with three replicas down or the cluster behind. After 10 s it started, failed an unguarded channel for an overdue HTLC, and broadcast its old commitment.

**Cause.** A start may do without the cluster if its folder has been level, and that note came back with the copy.

**Fix.** The note is cleared when the folder's tenure shows it to be a copy. It is also cleared when a start finds the state old or the host replaced, since a supervisor's next try could fall in an outage.

**What stays.** [An old host or a disk's image](cln-old-host-starts-in-an-outage.md) is no copy by its inodes.
