# Fee coins stay with a replica that cannot send, so closes are late and HTLCs are lost

- State: open
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `test_the_only_coin_passes_from_a_replica_whose_disk_hangs` in `faults/tests/test_chain_wallet.py`

**How it showed.** With one coin and one hung disk, a close was unconfirmed after 6 blocks and an HTLC of 3,000,000 sat was lost. A node that refuses broadcasts does the same.

**Cause.** The heartbeat's `able` ignores a hung disk and refused broadcasts, so that replica keeps its share (`claims/src/broadcaster/shares.rs`).

**Tried.** Nothing yet. Such a replica should not count as a spender.
