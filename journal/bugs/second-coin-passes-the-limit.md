# A batch of small HTLCs that needed a second fee coin never reached the going rate

- State: fixed
- Harm: money
- Found by: drawn scenes of a short wallet
- Test: `a_batch_that_only_just_gains_pays_for_a_second_coin` in `crates/claims/tests/chain/optimum.rs`

**How it showed.** At 91 sat/vB, three HTLCs of 132,898 sat in all expired after their close had confirmed, with 79,917 sat in two coins.

**Cause.** The close had used up their budget, so the claim's limit was just what the going rate takes with one coin.

**Fix.** The limit grows with each further coin, for as long as the HTLCs still bring more than they take.
