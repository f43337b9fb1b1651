# After the node restarts, the peer's fee counts as ours, and an honest commitment is refused

- State: fixed
- Harm: stops
- Found by: an independent tester of suspected losses
- Test: `test_a_restart_of_the_gateway_does_not_count_the_peers_fee_as_ours` in `testing/faults/tests/test_admission_fees.py`

**How it showed.** The peer paid a fee of 33,000 sat, under a limit of 33,333. After a restart, 340 sat of our dust were refused.

**Cause.** A ledger that is read from a state counted the whole fee as ours, and a fee under the limit had no mark.

**Fix.** Where the peer funds, a fee mark says how much is ours from half the limit up, so a new writer finds at least half of the limit free. Our commitment's part follows from the peer's.

**Cost.** With a fee over half the limit, a step that raises our part takes two more round trips. A fee that release 0.3.0 saved under the limit counts as ours until it falls.

**Since.** That mechanism has gone: the node [declares its part of the fee](../fee-share.md).
