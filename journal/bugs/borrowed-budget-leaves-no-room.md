# A claim that borrowed from its channel's budget kept nothing back to be announced again

- State: fixed
- Harm: money
- Found by: the simulator's sieges
- Test: `a_claim_that_borrows_more_than_its_own_output_can_still_be_announced_again` in `crates/claims/tests/chain/resending/narrow_spots.rs`

**How it showed.** The richest of three late HTLC claims paid its whole output, and could not be replaced in its last blocks.

**Cause.** It held back a twentieth of a limit that was above what its own output could pay.

**Fix.** The limit of a claim that takes no fee coins ends at its outputs.
