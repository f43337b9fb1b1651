# A failed HTLC is not reported while it, or one with its hash and expiry, is too small to claim

- State: fixed
- Harm: stops
- Found by: an independent tester of other projects' public bug reports and Bitcoin's documents
- Test: `a_part_that_was_taken_back_is_told_although_its_twin_is_too_small_to_claim` in `crates/claims/tests/chain/refunds.rs`

**How it showed.** Two parts of one payment, of 1,000,000 and 2,000 sat, went out on one channel at 50 sat/vB, and the peer went silent. The large part was taken back, and the small one was not worth its fee. No `HtlcFailed` came in 200 blocks, so the payer had to force-close the incoming channel too. A lone small HTLC does the same. No HTLC's money is lost.

**Cause.** The peer can claim an unspent output at any time, and `HtlcFailed` stands for every HTLC of the channel with that hash and expiry.

**Tried.** Three fixes were weighed, and each breaks a promise that guards money.

- Telling the failure while the output is unspent lets the peer claim what the node has refunded. It can hold 483 such HTLCs in a fee spike, when "too small" reaches tens of thousands of satoshis each.
- Claiming the output at a loss pays more than the claim saves, and any peer could then drain the fee wallet.
- Telling of the large part alone needs an amount in the event. A node that follows today's guide would ignore it and refund both parts.

What is left is a new kind of event, with the amount and with whether the peer can still claim it, so that the node can weigh that sum against the cost of a close. Old nodes would pass over it, and keep today's behaviour.

**Fix.** That event is `HtlcUnclaimed`. It goes by the height alone, so it also covers an output that a pin or a short wallet has kept from us.
The scene `refund_waits_for_small_htlc` waited for `HtlcFailed`, and its test now waits for this event.
