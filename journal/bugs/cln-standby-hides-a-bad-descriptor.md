# A Core Lightning standby with a bad descriptor fails only at the failover

- State: open
- Harm: stops
- Found by: a tester
- Test: `test_a_standby_refuses_a_bad_descriptor_before_it_stands_by` in `testing/faults/tests/test_cln_standby.py`

**How it shows.** Give the standby a `quorumwatch-close-to` that the connector refuses, such as one that ends in `/<0;1>/*`, as wallets export them. It starts, and says "standing by". Kill the running host. The standby takes over and exits with "cannot use quorumwatch-close-to", so the node is down. `experimental-dual-fund` did the same in one run.

**Cause.** The configuration is first checked when the plugin starts (`crates/cln/src/signer/hooks.rs`), which is after the takeover.

**Next.** Make every check that needs no database before standing by.
