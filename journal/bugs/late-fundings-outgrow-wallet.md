# For a while before any release, closing a zero-conf channel freed the fee wallet though its funding could still come

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes for forwards
- Test: `a_closed_channel_counts_while_its_funding_can_still_bring_live_htlcs` in `crates/claims/tests/chain/forwards/closing.rs`

**How it showed.** A wallet that covers 90 forwards admitted 450, over channels that were closed in turn before their fundings came. The peer then published those, and over 300 HTLCs were not timed out.

**Cause.** [The fix for channels that are never funded](dead-channels-stop-forwards.md) left a closed one out at once.

**Fix.** It counts until its last offered HTLC is 144 blocks past its expiry. [Received ones](late-fundings-of-paid-htlcs.md) were still left out.

**Cost.** A peer whose zero-conf channels the node accepts can hold that much of the wallet until then, as it can with any forward.
