# `recover` takes the new cluster, of another seed, for the lost one, and never empties the old fee wallet

- State: open
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `faults/tests/open/test_recover_fears_the_new_cluster.py`

**How it showed.** It swept the close, then exited with 1: "a cluster serves or may serve again … Stop the replicas". All 130 coins stayed. No option overrides that, and the advice points at the live cluster. It takes plain use: the new cluster runs on the same hosts before the last peer has closed.

**Cause.** Anything that accepts a TCP connection at a replica's address may serve (crates/quorumwatch/src/commands/recover/wallet.rs).

**Left to try.** Do not count a listener whose certificate names another cluster id, since it has another wallet. The same test stops the sweep of channels between two own nodes (recover/mod.rs).
