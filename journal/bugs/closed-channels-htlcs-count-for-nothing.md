# The HTLCs that we offered on a closed channel do not count against the fee wallet, so forwards are admitted without limit and lost

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes for forwards
- Test: `the_htlcs_of_a_channel_that_we_have_closed_go_on_counting` in `crates/claims/tests/chain/forwards/closing.rs`

**How it showed.** At a steady 50 sat/vB, 14 channels each took 50 forwards of 500,000 sat and were closed by our commitment. A wallet of 4,000,000 sat admitted all 700, and 450 were not timed out 40 blocks after their expiry.

**Cause.** The measure left a closing channel to the plan of claims. That has no claim for an offered HTLC before its expiry, and counts the others only at the going rate.

**Fix.** The measure adds what the plan lacks: each unspent HTLC of ours on our commitment, the rise to 50 sat/vB, and the closes of the channels that offered HTLCs came in on (`claims/src/resolver/cover.rs`).
