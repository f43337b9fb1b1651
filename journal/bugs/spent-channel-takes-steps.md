# For a minute after a blackout, a channel that its peer has closed still takes steps, so a payee that ignores `FundingSpent` can give its preimage for nothing

- State: open
- Harm: money
- Found by: independent testers of the core and of the operator's tools
- Test: `a_channel_that_has_closed_takes_no_step_during_the_wait_for_a_proof`, and for what is mended `nothing_that_it_receives_meanwhile_is_forwarded`, in `crates/claims/tests/chain/refunds.rs`

**How it showed.** The close was 8 blocks deep. A read had no close and no failure, and did not say that the chain was unknown. A step that received 2,000,000 sat was saved, and a forward of such an HTLC was signed. Release 0.5.0 refuses the step.

**Cause.** The wait for a proof holds the freeze for a spent funding too, and only a seal refuses steps.

**Mended.** The writer counts each HTLC of such a step as closed, so none is forwarded. The gateway asks about the chain for every read in that minute, which takes two more rounds, and a replica calls it unknown.

**Tried.** The writer refused such steps as overloaded. A request then had no answer for a minute beside a connected majority, which the replay of a blackout caught. `Closing` would promise a freeze that has not happened.

**Left to try.** Let the freeze of a spent channel pass, and hold only our commitment, which a reorg would call for. That changes a safety rule, so it needs the model first. It would also end [the late failures](proof-wait-holds-failures.md).
