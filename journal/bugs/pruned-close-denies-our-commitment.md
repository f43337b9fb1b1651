# After pruning, `Close` answers that we never had a commitment

- State: fixed
- Harm: minor
- Found by: a tester of the clients
- Test: `a_close_gives_the_same_number_once_the_channel_is_pruned` in `crates/consensus/tests/protocol/writers/laggards.rs`, and `testing/faults/tests/test_pruned_close_denies_our_commitment.py`

**How it showed.** The first answer was `holder_number` 2, and that commitment confirmed. After pruning the field was absent. It takes plain use: a close repeated after the channel is pruned.

**Cause.** The code in crates/consensus/src/close/orders.rs reads the number from a state that pruning has dropped.

**Fix.** The tombstone keeps the number. One that an earlier release made has lost it.

**Cost.** With [its keys](pruning-changes-an-old-channels-keys.md), 42 bytes for each tombstone on disk, and 48 in memory.
