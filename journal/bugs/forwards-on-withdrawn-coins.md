# Forwards are admitted against coins that are being withdrawn

- State: fixed
- Harm: money
- Found by: an independent tester of the operator's tools
- Test: `test_coins_that_are_being_withdrawn_back_no_forward` in `testing/faults/tests/test_admission_forwards.py`

**How it showed.** While a withdrawal waited in the mempool, 2,898 forwards were admitted, and 548 were then lost.

**Cause.** Coins that are leaving were looked for only after a claim had run short.

**Fix.** While the wallet holds more than a withdrawal must leave, each replica asks its node four times a second about the coin that a withdrawal is surest to take, and a hundred others in turn. It asks about all when one leaves, and at a start (`claims/src/resolver/wallet/leaving.rs`). A failed call no longer forgets what was found.

**Cost.** Four small calls a second to each Bitcoin node. Forwards count on the coins until the withdrawal reaches three replicas' nodes.
