# In a last block, HTLCs that could wait take the fee coins of another channel's due HTLC

- State: open
- Harm: money
- Found by: a tester of short wallets
- Test: `far_htlcs_leave_a_last_coin_to_another_channels_due_one` in `crates/claims/tests/chain/last_blocks.rs`

**How it showed.** An outage left two blocks to an HTLC on each of two channels, of 400,000 and 2,000,000 sat. The first also owed twelve of 400,000 sat with 1,000 blocks left. Both closes confirmed. One claim of 13 HTLCs then spent both changes, and the 2,000,000 sat expired. The two coins of 130,000 sat could have paid for all. 0.5.0 loses both due HTLCs.

**Cause, by reading.** A batch is not divided by expiry. [The rehearsal](../last-blocks.md) counts all of it as in its last chance, so 4,800,000 sat that could wait outrank 2,000,000 that cannot.

**Left to try.** Counting and sending only the HTLCs that are in their last chance, when coins are few. No fix has been tried.
