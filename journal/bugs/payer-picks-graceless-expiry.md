# A payer closes a channel at once with an HTLC that arrives with 2 blocks to live

- State: fixed
- Harm: stops
- Found by: the simulator, and two independent testers of the fix of `grace-runs-past-expiry`
- Test: `an_htlc_that_arrives_with_no_time_to_spare_keeps_its_grace` in `crates/claims/tests/chain/expiries.rs`

**How it showed.** The payer sent a proper HTLC, and a short one with the same hash. The node settled the first and failed the second within half a second, and the channel was closing. A `replay` of short-lived HTLCs that settle at once closed one too. It came with that fix, and was in no release.

**Cause.** The grace ended in an HTLC's last blocks, whether it had been pending for long or had only just come.

**Fix.** Only an HTLC that has been pending for 10 s or 2 blocks, or that a restart finds stored when no other replica knows its age, loses its grace (`claims/src/tracker/expiries/ages.rs`).
