# On mainnet `pool init` took a bucket of marks on one of its own hosts

- State: fixed
- Harm: minor
- Found by: a tester of 0.7.0
- Test: `a_pool_on_mainnet_takes_no_bucket_on_loopback` in `crates/quorumwatch/tests/operator/marks.rs`

**How it showed.** It made the pool, where `init` refused the same five machines.

**Cause.** The file that was judged had five placeholders, which count as one machine.

**Fix.** The bucket is judged against the pool's hosts, at `pool init` and at each change of the folder.
