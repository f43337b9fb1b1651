# The ledger's index of tombstones took a pruned channel over 800 bytes of memory

- State: fixed
- Harm: minor
- Found by: a tester of the fixes
- Test: `a_pruned_channel_keeps_under_800_bytes` in `crates/claims/tests/chain/memory.rs`

**Cause.** A set had an entry for each tombstone and each block that its story names, which made 866 bytes.

**Fix.** Sorted lists by block made 818, and by week 800. They now hold ids alone, by week and node. An answer skips the week's stories that lie outside its period.
