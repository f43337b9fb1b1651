# A later `subdaemon` line removes a tap, and Core Lightning starts all the same

- State: fixed
- Harm: minor
- Found by: a tester of Core Lightning
- Test: `a_later_line_for_a_daemon_is_refused` in `crates/cln/tests/scripted/starts.rs`

**How it showed.** The node forwarded with the stock `channeld`, and the cluster never had the preimage.

**Cause.** The connector's line was accepted anywhere in the list, and the node uses the last.

**Fix.** The last line for each daemon is checked.
