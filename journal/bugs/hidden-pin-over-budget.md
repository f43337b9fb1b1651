# A pin that only miners see, and that offers more than our budget, wins an HTLC

- State: limit
- Harm: money
- Found by: the documentation of the limits on chain
- Test: `a_pin_that_only_the_miner_has_wins_an_htlc_only_by_offering_over_85_percent_of_it` in `crates/claims/tests/chain/relay.rs`

**How it showed.** The peer hands the miner a large preimage claim on a forwarded HTLC of 300,000 sat. It offers 290,000 sat, at a rate too low to be mined. Our timeout claims never replace it. It is mined after our payer's HTLC has expired, so the preimage comes too late.

**Cause.** A miner replaces a transaction only with one that pays a higher total fee, and none of our nodes has the pin to read the preimage from.

**Tried.** The bid climbs to the budget, and claims pool their budgets, which beats cheaper pins. No design can beat them all. To keep the money we must learn the preimage or confirm our timeout before the payer's refund. The peer alone chooses who sees the preimage, and more nodes only make hiding harder. The timeout must outbid the pin, and the peer can add coins of its own to offer more than the HTLC is worth: then winning costs more than losing. A longer `cltv_expiry_delta` or a higher budget raises the attacker's price and risk, and no more. Only a change to Bitcoin's rules for replacement or to the HTLC's script would end it.

**Bound.** The pin must offer over 85% of an HTLC that has one claim.
