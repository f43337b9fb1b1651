# A kill just after `guard.claim` lost both the claim and its event

- State: fixed
- Harm: stops
- Found by: a tester
- Test: `a_commit_has_the_claims_that_came_as_its_manager_was_encoded_and_no_monitor` in `crates/ldk/src/store/commits.rs`

**How it showed.** Once in 12 kills under load, the standby had neither the claim nor `PaymentClaimable`, and the payment hung until its deadline.

**Cause.** A commit took the guard's records at the manager's first byte, and LDK drops a handled event without the lock that the encoding holds.

**Fix.** The records of claims and preimages are taken again after the last byte. Taking all could save a monitor that is newer than its manager.
