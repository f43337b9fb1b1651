# `fee-wallet withdraw` misses a pool host's Bitcoin password

- State: open
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `test_a_host_withdraws_with_the_bitcoin_password_of_its_own_bundle` in `testing/faults/tests/test_pool_commands.py`

**How it shows.** Lay a pool out as the sample does, with `password_file = "chain-password"` and that file in each host's bundle. On a host, run `fee-wallet withdraw --cell cell0 --replica cells/cell0/replica0`. It fails, because there is no `chain-password` in the replica's bundle. Copying the file there should get round it.

**Cause.** Only the agent takes the chain's files and `host.chain` from the host's bundle (`cluster_file` in `crates/pool/src/agent/replica.rs`). The command loads the replica's bundle as it is. By reading, so does `recover`.

**Next.** Load a cell's bundle in one way for the agent and the commands.
