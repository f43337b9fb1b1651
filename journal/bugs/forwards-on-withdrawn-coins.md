# Forwards are admitted against coins that are being withdrawn

- State: open
- Harm: money
- Found by: the operator's tools
- Test: `test_coins_that_are_being_withdrawn_back_no_forward` in `faults/tests/test_admission_forwards.py`

**How it showed.** While a withdrawal waited in the mempool, 2,898 forwards were admitted, and 548 were then lost.

**Cause.** Coins that are leaving are looked for only after a claim has run short (`claims/src/broadcaster/coins.rs`).

**Tried.** Nothing yet. They should be looked for while the wallet is idle too.
