# Closing a zero-conf channel freed the fee wallet of the HTLCs that we had paid onward, though its funding could still come

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes for forwards
- Test: `a_closed_channel_without_its_funding_counts_the_htlcs_that_we_have_paid_onward` in `crates/claims/tests/chain/forwards/closing.rs`, and `a_closed_channel_without_its_funding_counts_in_a_spike_too` in `crates/claims/tests/chain/forwards/closing.rs`

**How it showed.** A peer paid through eight channels that were closed in turn before their fundings came. A wallet that covers 90 forwards admitted 360. The fundings then confirmed, and at 40 sat/vB at least 180 HTLCs were unclaimed at their expiry.

**Cause.** [Such a channel counted](late-fundings-outgrow-wallet.md) only for offered HTLCs. Even then its cost at the going rate was left to the plan of claims, which leaves out a close without a funding. From 50 sat/vB it so counted for nothing.

**Fix.** It counts in full while any HTLC is live (`claims/src/resolver/cover.rs`). The peer chooses the expiry of a received one, so that is taken as at most 2,016 blocks after the close's deadline.

**Cost.** A peer whose zero-conf channels the node accepts can hold that much of the wallet for 15 days after the close.
