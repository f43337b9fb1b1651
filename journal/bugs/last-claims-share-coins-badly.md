# With two blocks left and few fee coins, one HTLC of six was lost though the wallet could pay

- State: fixed
- Harm: money
- Found by: a tester of the fixes
- Test: `claims_in_their_last_chance_share_spare_coins_and_change` in `crates/claims/tests/chain/lost_bids.rs`

**How it showed.** After an outage, at a flat 100 sat/vB, 600,000 sat expired, 4 of 4. Nine coins of 75,000 sat held 1.43 times the cost. On the virtual clock ten or eleven coins lost one.

**Cause.** Closes with a spare coin paid their whole reservation, which left too little change for the last claim. Nothing tied a spare coin or a change to a claim.

**Fix.** [Both blocks are rehearsed](../last-blocks.md), and each claim is dealt its coins and its rate.

**Cost.** Where only the bare rate wins all, any rise in those blocks loses them.
