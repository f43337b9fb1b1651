# After the node restarts, the peer's fee counts as ours, and an honest commitment is refused

- State: open
- Harm: stops
- Found by: an independent tester of suspected losses
- Test: `test_a_restart_of_the_gateway_does_not_count_the_peers_fee_as_ours` in `faults/tests/test_admission_fees.py`

**How it showed.** The peer paid a fee of 33,000 sat, under a limit of 33,333. After a restart, 340 sat of our dust were refused.

**Cause.** A ledger that is read from a state counts the whole fee as ours, and a fee under the limit has no mark (`channel/src/ledger.rs`).

**Tried.** Nothing yet.
