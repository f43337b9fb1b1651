# With no majority, one preimage stalled a whole unguarded channel

- State: fixed
- Harm: stops
- Found by: a review
- Test: `test_an_unguarded_channel_goes_on_without_a_majority_beside_a_guarded_forward` in `testing/faults/tests/test_cln_unguarded.py`

**How it showed.** The payee settled a forward from a guarded channel, and the node's next payment to it stayed pending.

**Cause.** Each later message of that peer waited for the preimage to be saved. That gained nothing, since the peer could claim on chain meanwhile.

**Fix.** An unguarded channel's messages go on while it is saved.
