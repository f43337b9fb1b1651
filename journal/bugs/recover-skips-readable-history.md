# One bad bit in a store's history manifest makes `recover` leave a cheat's HTLCs, which a replica would take

- State: fixed
- Harm: money
- Found by: a tester of the operator's tools
- Test: `testing/faults/tests/test_recover_skips_readable_history.py`

**How it showed.** `recover` took the cheater's balance, and sent nothing for its HTLC of 3,000,000 sat. It passed 3 of 3 without the damage, and so did a salvaging replica on the damaged store. The test waits a minute for a checkpoint. It takes rare: a lost cluster, a flipped bit in `history/current` of the only store left, and a cheat with an HTLC.

**Cause.** Opening moves the table's files to `history/unread/` (crates/store/src/machine/history/mod.rs, `open`). Only a replica's upkeep reads them back (crates/store/src/upkeep.rs), and `Survivor` has none. By reading, the same holds for rows whose read failed once.

**Fix.** A store is salvaged and reread until nothing more comes back, when it is opened and each second after that. The test has only the damaged manifest, and no read that fails for a while.
