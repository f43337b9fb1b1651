# In a last block, HTLCs that could wait take the fee coins of another channel's due HTLC

- State: fixed
- Harm: money
- Found by: a tester of short wallets
- Test: `far_htlcs_leave_a_last_coin_to_another_channels_due_one` in `crates/claims/tests/chain/last_blocks.rs`

**How it showed.** An outage left two blocks to an HTLC on each of two channels, of 400,000 and 2,000,000 sat. The first also owed twelve of 400,000 sat with 1,000 blocks left. Both closes confirmed. One claim of 13 HTLCs then spent both changes, and the 2,000,000 sat expired. The two coins of 130,000 sat could have paid for all. 0.5.0 loses both due HTLCs.

**Cause.** A batch was never divided by expiry. [The rehearsal](../last-blocks.md) counted all of it as in its last chance, so 4,800,000 sat that could wait outranked 2,000,000 that could not. With one coin, they won their channel the only close in the same way.

**Fix.** An HTLC that is not at risk counts for nothing in the rehearsal. The deal is also rehearsed without the HTLCs that can wait, and the batches are divided if that saves more.

**Cost.** A further transaction of 112 vB for each divided batch, and up to twice the rehearsals. Of 160 drawn scenes, [eight lose less and four more](../last-blocks.md#mixed-expiries). A batch that has gone out is not divided.
