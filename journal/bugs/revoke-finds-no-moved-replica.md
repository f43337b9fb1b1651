# `certificates revoke` finds no replica once all five have moved

- State: open
- Harm: minor
- Found by: a tester of pools
- Test: `test_a_revocation_finds_a_cell_whose_replicas_have_all_moved` in `testing/faults/tests/test_pool_commands.py`

**How it shows.** In a pool of ten hosts, add a member to a cell. Replace the cell's five hosts in turn with `pool drain` and `pool renew`, and run no `--cell` command from the offline folder meanwhile. `certificates revoke` then fails with "only 0 of the replicas stored the revocation", and the `certificates list` that it advises reaches none either. The member's old bundle still finds all five, and is served. With four moved, the revocation works.

**Cause.** These two commands dial only the addresses that they know (`crates/quorumwatch/src/commands/certificates/revocations.rs`, `Dialer::audit`). The others also search the cluster file's candidates.

**Next.** Find the replicas by the same search in every command.
