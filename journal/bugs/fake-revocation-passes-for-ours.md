# A peer's bulky HTLC timeouts that look like penalties hide a rise in fees, and a penalty is late

- State: fixed
- Harm: late penalty
- Found by: an independent tester of claims on chain
- Test: `bulky_claims_that_look_like_penalties_hide_no_rise_from_a_penalty` in `crates/claims/tests/chain/climbs/bulk.rs`

**How it showed.** [The peer's bulk](peers-bulk-counts-as-ours.md) counted as ours again once its witnesses had an item of 33 bytes. A penalty took 7 blocks.

**Cause.** Any such item passes for the revocation key, but an HTLC's script takes the path of its timeout for every other key.

**Fix.** The item's hash is compared with the one in the script (`claims/src/broadcaster/survey.rs`).
