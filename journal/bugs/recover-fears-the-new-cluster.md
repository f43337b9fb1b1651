# `recover` takes the new cluster, of another seed, for the lost one, and never empties the old fee wallet

- State: fixed
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `testing/faults/tests/test_recover_fears_the_new_cluster.py`

**How it showed.** It swept the close, then exited with 1: "a cluster serves or may serve again … Stop the replicas". All 130 coins stayed. No option overrides that, and the advice points at the live cluster. It takes plain use: the new cluster runs on the same hosts before the last peer has closed.

**Cause.** Anything that accepts a TCP connection at a replica's address may serve (crates/quorumwatch/src/commands/recover/wallet.rs).

**Fix.** A listener does not count if its certificate names another cluster id, which is a hash of the seed. One that is paused, or shows anything else, still does.
