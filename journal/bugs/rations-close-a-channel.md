# Rations hold up the step that settles an HTLC, and the cluster closes the channel for that HTLC

- State: fixed
- Harm: stops
- Found by: a tester of the clients
- Test: `a_step_that_settles_an_htlc_is_never_held_up` in `crates/consensus/tests/protocol/rations.rs`

**How it showed.** The settling step also had to sign the payer's next HTLC, and got `CAUSE_DISKS_FULL`. While the node resent it, the cluster froze the honest channel. It takes rations in force, and any distant payer: 990 failed payments, and one paid invoice with 18 blocks to live.

**Cause.** A ration lasts until the next block (crates/writer/src/admission.rs), but the grace is 10 s, and only outages extend it (crates/claims/src/tracker/expiries.rs).

**Fix.** A saved preimage lets the channel's next three steps pass, as a block does: the one that waits, the one that adds the HTLC and the one that removes it. Sparing only the last would leave it behind the first.

**Cost.** One payment that succeeds can carry up to 1,449 failed HTLCs past the ration. They still count as debt.
