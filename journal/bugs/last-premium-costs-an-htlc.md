# A close in its last chance pays a premium that costs another channel's HTLC

- State: open
- Harm: money
- Found by: a tester of short wallets
- Test: `a_last_premium_leaves_enough_for_another_channels_htlc` in `crates/claims/tests/chain/last_blocks.rs`

**How it showed.** After an outage, at a flat 50 sat/vB, two channels owed nine HTLCs, four of them due within three blocks. Four coins held 1.15 times the cost of all. One close paid 54,188 sat where 37,956 would do, and the other channel's 60,000 sat expired. It came with [the rehearsal](../last-blocks.md): 0.5.0 wins all four.

**Cause, by reading.** The rehearsal sees only the batches that are due, but its budget has the reservations of the channel's later ones too. It spends them on a premium. The ledger then rations what is left, and the cheapest HTLC goes without.

**Left to try.** Keeping those reservations out of the budget.
