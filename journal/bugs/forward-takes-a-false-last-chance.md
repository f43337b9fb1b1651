# A forward with 23 blocks to go took the coin of an HTLC in its last chance

- State: fixed
- Harm: money
- Found by: a tester of the fixes
- Test: `a_forward_with_blocks_to_spare_leaves_the_only_coin_to_an_htlc_with_none` in `crates/claims/tests/chain/last_forwards.rs`

**How it showed.** With one coin, an earned HTLC of 1,000,000 sat had two blocks left. The change of its close went to the close of a larger forward that had 23, and it expired. In its real last chance a forward of 2,000,000 sat gave way to 100,000. 0.5.0 lost it too.

**Cause.** Spare blocks were counted with a received HTLC's margins, which put a forward's last chance 15 or 21 blocks too early. The rehearsal of the last blocks foresaw only earned HTLCs.

**Fix.** Claims and obligations carry each HTLC's [last block](last-timeout-ignores-the-blocks.md). Spare blocks are counted from it, and a forward's close is rehearsed with its timeout.

**Cost.** The node's own payment, or a forward whose payer allowed more than the delta, has a last chance that is not real. It can then take a coin from a smaller HTLC whose last chance is. That takes an HTLC that is still open a whole delta after its expiry.

**Measured.** In 120 drawn outages with two to six forwards and earned HTLCs and few coins, 30.6 million sat were lost, down from 59.3 million. That includes HTLCs that had only one block left. 26 lost less, and none more.
