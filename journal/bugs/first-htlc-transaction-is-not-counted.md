# With a single HTLC on each of many channels, a fee wallet that admission has filled bears about 60 sat/vB, not 75

- State: fixed
- Harm: money
- Found by: a developer, while mending `burst-of-expiries-outgrows-wallet`
- Test: `a_channels_only_htlc_counts_for_its_whole_transaction` in `crates/claims/tests/chain/forwards.rs`

**How it showed.** At 50 sat/vB, admission counted 32,867 sat for a channel with one HTLC. Its close and claim took 41,748, with their premium. The 60 is worked out from that. No loss was played.

**Cause.** The fee coin and change of a channel's first HTLC transaction are left out until the close confirms (`HtlcTransactions::further`). The need in `status` has them.

**Tried.** Counting them makes two small wallets decline forwards that tests require: the third batch in `a_flood_is_forwarded_only_as_far_as_the_wallet_can_claim_it`, and the third forward in
`one_coin_backs_one_forward_until_its_split_has_confirmed`. The writer books both closes of each forward even if they count already, so that would have to be made exact first.

**Fix.** Admission, reservations and `status` share one cost function, `Prices` in `policy/src/prices.rs`, which counts every transaction. The flood's third batch had fitted only through this bug: at 75 sat/vB it needs 1,416,000 sat of coins that are worth 1,347,000. That test now has two more coins, and still admits exactly three batches.
