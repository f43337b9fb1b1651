# Given an image's store too, `recover --leave-open` overlooked an HTLC and emptied the fee wallet

- State: fixed
- Harm: money
- Found by: a tester of the fixes
- Test: `testing/faults/tests/test_recover_drops_a_forks_revocation.py`

**How it showed.** A real disk had 2,000,000 sat with its preimage. The list showed no expiry, and the command exited with 0.

**Cause.** The list and the rule for being finished read only the merged record.

**Fix.** Both also count the other stores' records.

**Cost.** An HTLC that only an old store lists may keep the wallet until it has lapsed.
