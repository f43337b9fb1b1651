# After pruning, `Close` answers that we never had a commitment

- State: open
- Harm: minor
- Found by: a tester of the clients
- Test: `faults/tests/open/test_pruned_close_denies_our_commitment.py`

**How it showed.** The first answer was `holder_number` 2, and that commitment confirmed. After pruning the field was absent. It takes plain use: a close repeated after the channel is pruned.

**Cause.** The code in crates/consensus/src/orders.rs reads the number from a state that pruning has dropped.

**Left to try.** Keep the number with the close's figures, or say that the channel is pruned.
