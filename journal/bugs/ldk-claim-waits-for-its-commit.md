# A claim's preimage waited for the LDK node's commit, so the payer could take back a payment that the node then reported as claimed

- State: fixed
- Harm: money
- Found by: an independent tester of the connectors
- Test: `a_claims_preimage_does_not_wait_for_room` in `crates/ldk/tests/node/full_disks.rs`

**How it showed.** The node claimed 500,000 sat with the payer away. Either the disks were full and the node then missed the blocks up to the expiry, or it died just after its commit and no other started in time.
The cluster had no preimage, and did not close. The payer took the HTLC back, and the node later got `PaymentClaimed`. No release had this.

**Cause.** An attempt at [the opposite bug](ldk-unsaved-claim-is-collected.md) held the preimage back until the commit was acknowledged.

**Fix.** It sets out as soon as LDK has taken the claim.

**Cost.** That bug came back, and has another fix.
