# Many HTLCs in their last blocks waited behind a mass of penalties, and expired

- State: fixed
- Harm: money
- Found by: reading, as a sibling of [the penalties' own order](newer-penalties-pass-older-ones.md)
- Test: `many_htlcs_in_their_last_blocks_pass_penalties_that_have_a_later_one` in `crates/claims/tests/chain/waves.rs`

**How it showed.** After an outage, 712 of 800 HTLCs expired while penalties filled two blocks. The penalties had a third.

**Cause.** HTLCs at risk passed penalties only while they all weighed under a tenth of a block.

**Fix.** A claim whose HTLC would be lost within three blocks ranks ahead of penalties, whatever their weight. It takes a rank, since two kinds that each outbid the other would climb without end.

**The price.** Where blocks cannot hold both, a penalty is late and no HTLC is lost.
