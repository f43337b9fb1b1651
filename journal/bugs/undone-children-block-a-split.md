# After a reorg, our own children kept a split that closes waited for out of the mempool

- State: fixed
- Harm: money
- Found by: the simulator, seed 9761 at commit e0c5f572
- Test: `a_split_that_closes_wait_for_pays_for_what_hangs_on_an_undone_one` in `crates/claims/tests/chain/coin_hints.rs`

**How it showed.** A reorg undid the split of the wallet's only coin, and a close that one of its pieces had paid for. Fees had risen, and the replicas had restarted and were still scanning. Three closes then waited for 20 blocks. In the test, four closes took six blocks where two will do.

**Cause.** The old split came back too cheap to confirm, with the close's child hanging on it. A new split has to pay more than both, and its budget allowed only for the old split's own fee. So it was blocked, and at best one close a block could take the whole coin.

**Fix.** A split may pay for the descendants that it evicts, on top of its budget and out of its change. Only our own transactions can spend its pieces, so no peer can raise that price.
