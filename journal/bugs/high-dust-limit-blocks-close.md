# A peer whose dust limit is over 546 sat may get no cooperative close

- State: fixed
- Harm: minor
- Found by: the documentation of the channel rules
- Test: `test_a_balance_under_the_peers_dust_limit_may_be_trimmed_from_a_close` in `testing/faults/tests/test_closes_dust.py`

**How it showed.** The peer funds the channel and has a dust limit of 1,000 sat. Our balance is 800 sat, which its commitment trims. A close that trims it too is refused as `CAUSE_CLOSING_UNDERPAYS`, so the channel has to be closed by force. With 546 sat the close is signed.

**Cause.** The cluster is not told the peer's dust limit, and the signer took 546 sat for the most that can be trimmed.

**Fix.** A close may trim a balance of up to 5,000 sat that the peer's newest commitment trims too (`signer/src/close.rs`). Where we fund, the peer may get as much that our commitment trims.

**Cost.** A larger balance is worth a forced close, and still needs one.
