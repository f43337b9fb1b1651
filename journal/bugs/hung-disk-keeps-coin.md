# Fee coins stay with a replica that cannot send, so closes are late and HTLCs are lost

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `test_the_only_coin_passes_from_a_replica_whose_disk_hangs` in `testing/faults/tests/test_chain_wallet.py`, and `the_only_coin_passes_from_a_replica_that_cannot_send` in `crates/claims/tests/chain/nodes.rs`

**How it showed.** With one coin and one hung disk, a close was unconfirmed after 6 blocks and an HTLC of 3,000,000 sat was lost. A node that refuses broadcasts does the same.

**Cause.** The heartbeat's `able` ignores a hung disk and refused broadcasts, so that replica keeps its share (`claims/src/broadcaster/shares.rs`).

**Fix.** A replica whose disk hangs, or whose node refused its last broadcast, tells the others that it cannot send. Its turns and coins pass to them.
