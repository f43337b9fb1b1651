# A peer that pins a claim on each fee coin, at the miners alone, can cost another channel its HTLC

- State: fixed
- Harm: money
- Found by: the simulator's sieges of a short wallet
- Test: `an_htlc_is_won_although_a_pinned_claim_holds_each_coin` in `crates/claims/tests/chain/shortages.rs`

**How it showed.** The wallet had two coins. Two claims climbed against pins that only the miner had, with a coin each. An HTLC of 150,000 sat on another channel was lost, although its reservation was unspent. The alarm for fee coins showed, and any top-up saves it. The recommended wallet would take over 100 such pins.

**Cause.** A transaction holds up the change of its coin. Our own nodes give that coin to another claim only for more than the pinned one pays, in all and for its weight.

**Tried.** A climb takes no further coin that holds a reservation, and a claim that has been left out for three blocks gives its coins up to one that is at risk. That leaves only first coins, at a fee that the other claim cannot pay. Stopping the climbs while no coin is free would lose the pinned HTLCs instead.

**Fix.** A transaction that a peer can pin holds only its own reservation and the surplus, change included. Coins are split for a claim that finds none so small (`claims/src/plan/holdings.rs`). [The decision](../held-change.md) has the cost and the two exceptions.
