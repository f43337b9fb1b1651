# An HTLC that is not worth its fee keeps its channel `closing` until fees fall, and with it 0.25 BTC in a retired cluster's wallet

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: `a_small_htlc_leaves_its_channel_dormant_and_the_wallet_free` in `crates/claims/tests/chain/budgets.rs`

**How it showed.** A channel was force-closed with a 400-sat HTLC of ours, which the peer ignored. After 5,600 blocks it was still `closing`, and `fee-wallet withdraw` kept 25,250,000 sat. The money is locked, and not lost.

**Cause.** An output is left as dust only if it cannot pay 1 sat/vB. Any other waits for a going rate that it can pay, and its channel is not pruned until then. At an estimate of 1.1 sat/vB, HTLCs of 400 to 432 sat wait. The reserve counts every channel that is not pruned.

**Tried.** Three fixes were weighed.

- A higher line for dust only moves the band, since the estimate may stay above any line.
- Pruning after a long wait gives up outputs of any size that a long spike prices out, and ends the watch for their preimages.
- Leaving such channels out of the reserve would free the wallet, but needs a new count in each replica's status, and they would stay `closing`.

**Fix.** The third. A buried close that has only small claims, which are not worth their fee and expired over 144 blocks ago, is dormant. `status` counts those, and a withdrawal keeps nothing for them. The record stays, so the claim still goes out if fees fall and the wallet has a coin.
