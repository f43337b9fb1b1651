# A forward can take the balance that pays for a commitment full of our small forwards, and a larger HTLC on it is then lost

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes for forwards
- Test: `a_forward_is_declined_if_it_takes_the_balance_that_pays_for_our_padding` in `crates/claims/tests/chain/forwards/padding.rs`

**How it showed.** 479 forwards of 354 sat went out while our balance of 4,000,000 sat covered them. One more forward took that balance and was settled. At 50 sat/vB, 500,000 sat that we were owed there went unclaimed.

**Cause.** [The check of the onward commitment](own-forwards-pad-commitment.md) declines only a forward that is the HTLC at stake, or pads it.

**Fix.** Every forward onto a commitment in which an HTLC is priced out is declined (`writer/src/forwards/padding.rs`).

**Cost.** Such a channel takes no forward until some of its HTLCs resolve.
