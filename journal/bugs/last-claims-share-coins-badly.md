# With two blocks left and few fee coins, one HTLC of six can be lost though the wallet could pay

- State: open
- Harm: money
- Found by: a tester of the fixes
- Test: `claims_in_their_last_chance_share_spare_coins_and_change` in `crates/claims/tests/chain/lost_bids.rs`

**How it showed.** After an outage, at a flat 100 sat/vB, 600,000 sat expired, 4 of 4. Nine coins of 75,000 sat held 1.43 times the cost. The same sum in six coins wins all. 0.5.0 loses four. On the virtual clock nine coins win all, and ten or eleven lose one.

**Cause.** Closes with a spare coin pay their whole reservation (`Thrift::assured`), which leaves change of 16,000 sat. Nothing ties a spare coin or a change to a claim, so the last finds too little.

**Left to try.** Dealing the coins of both blocks at once, so that each claim has the going rate before any has a premium. No fix has been tried.
