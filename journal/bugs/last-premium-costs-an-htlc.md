# A close in its last chance pays a premium that costs another channel's HTLC

- State: fixed
- Harm: money
- Found by: a tester of short wallets
- Test: `a_last_premium_leaves_enough_for_another_channels_htlc` in `crates/claims/tests/chain/last_blocks.rs`

**How it showed.** After an outage, at a flat 50 sat/vB, two channels owed nine HTLCs, four of them due within three blocks. Four coins held 1.15 times the cost of all. One close paid 54,188 sat where 37,956 would do, and the other channel's 60,000 sat expired. It came with [the rehearsal](../last-blocks.md): 0.5.0 wins all four.

**Cause.** The rehearsal saw only the batches that are due, but its budget had the reservations of the channel's later ones too. It spent them on a premium. The ledger then rationed what was left, and the cheapest HTLC went without.

**Fix.** The deal is rehearsed without those reservations too, and takes them only if that saves more. In the test the close pays 46,393 sat instead of 55,962.

**Cost.** With no surplus, a last bid has a margin of about 25% instead of up to 50%. The rehearsal may run twice as often.
