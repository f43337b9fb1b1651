# A payment that an LDK node claimed with LDK's own call was reported, and the cluster lacked its preimage

- State: fixed
- Harm: money
- Found by: a tester of the fixes
- Test: `a_plain_claim_funds_raises_an_alarm_and_is_collected` in `crates/ldk/tests/node/claims.rs`

**How it showed.** A program for 0.6.0 dropped its call of `save_preimage`, as the compiler asked, and kept `claim_funds`. With the payer away, it got `PaymentClaimed` and no notice. Had it then stayed off, the payer would have timed the HTLC out. No release had this.

**Cause.** The guard looked in a monitor's update only for the preimage of a claim that it was making itself.

**Fix.** It reads the update's first step, which has a second field only for `claim_funds`. A payer chooses none of those bytes. Any such preimage goes to the cluster before the commit ends, and one that the guard did not ask for raises an `Alarm`.
