# On disks that history has nearly filled, any payer can stall an honest channel for eight hours, and so have it closed

- State: fixed
- Harm: stops
- Found by: a review
- Test: `a_burst_holds_a_channel_up_for_less_than_an_htlc_may_have_to_live` in `crates/consensus/tests/protocol/rations.rs`

**How it showed.** History took three quarters of the disks. Three commitments of 483 payments that failed came in on one channel, and its next step with a new HTLC was refused for 48 blocks' time.
A node cannot leave that HTLC out, so by reading it settles nothing else on the channel meanwhile, and a pending HTLC that falls due closes it. Preimages are still saved, so that HTLC is claimed on chain.
The wait is as long on emptier disks if a flood on many channels has brought each share down to the least.

**Cause.** A step is booked whole, so a channel can run 483 HTLCs into debt, and its least share paid off one a minute.

**Fix.** [No debt outlasts a block](../rations.md#how-long-a-channel-waits), or half an hour. A flood gets three commitments for each, whatever its expiries.
