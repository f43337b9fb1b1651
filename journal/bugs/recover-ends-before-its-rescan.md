# After one unreadable block, `recover` forgets the balances that it had found and says "Every close so far is swept"

- State: fixed
- Harm: wrong answer
- Found by: a tester of the operator's tools
- Test: `testing/faults/tests/test_recover_ends_before_its_rescan.py`

**How it showed.** It reported "3 claims pending", then 0, emptied the fee wallet and exited with 0. 12,000,000 sat stayed unswept, with nothing to prompt a rerun. It takes one ordinary fault: `getblock` fails (503) for over a second, while closes of channels that the backup lacks are unswept.

**Cause.** A skipped block drops all strays until the next scan, but keeps the wallet "scanned" (crates/claims/src/tracker/blocks.rs). `Rescue::knows_chain` asks only `wallet.is_ready()` (rescue.rs), so progress is told during the rescan, which takes minutes on the real chain.

**Fix.** By [one rule](../recover.md#when-it-is-finished), no progress is told while a scan is wanted. Strays outlast a skip and are looked up again, so replicas go on sweeping them too.
