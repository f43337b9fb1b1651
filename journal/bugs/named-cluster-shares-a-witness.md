# A named cluster could take another's durable witness

- State: fixed
- Harm: stops
- Found by: a review that worked from the manual
- Test: `crates/quorumwatch/tests/operator/init.rs`

**How it showed.** `init --name` accepted a copy of the first cluster's layout. On each host, the replica that started second then found its witness folder in use.

**Cause.** The name moves the folders that a layout leaves out, but the sample layout states the durable witness.

**Fix.** `init` refuses that folder for a named cluster, and gives the one to use.
