# `recover` lost an HTLC if the payer's close was stuck and the onward channel was in no record

- State: fixed
- Harm: money
- Found by: a tester of the fixes
- Test: `a_waiting_close_is_paid_for_if_a_channel_that_no_record_has_shows_the_preimage` in `crates/claims/tests/chain/rescues.rs`

**How it showed.** The preimage was in a block 98 blocks before the expiry. The close got no child, and the payer took 1,000,000 sat back.

**Cause.** The search of blocks waited for a confirmed close, and the child for a preimage in the record.

**Fix.** While nothing can be saved, a received HTLC within 24 blocks of its expiry starts the search too. Any preimage that the chain has shown makes a waiting close due.

**Cost.** A sound cluster with such an HTLC reads 2,016 old blocks in an outage.
