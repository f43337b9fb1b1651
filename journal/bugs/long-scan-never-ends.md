# A Bitcoin node that takes over 15 minutes to scan never gives its replica the fee wallet

- State: fixed
- Harm: stops
- Found by: an independent tester of other projects' public bug reports
- Test: `a_scan_is_awaited_for_as_long_as_the_node_is_at_it` in `crates/bitcoind/tests/patience.rs`

**How it showed.** With scans of 920 s, each replica gave up at 900 s and began again. An ordered close got no fee.

**Cause.** The call had a fixed limit (`bitcoind/src/client.rs`).

**Fix.** It has none. Every 15 minutes the node is asked whether it is still scanning, and only a no ends the wait.
