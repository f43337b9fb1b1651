# For a minute after a blackout, a channel that its peer has closed takes steps and reads as if nothing had happened

- State: fixed
- Harm: wrong answer
- Found by: a tester of the fixes
- Test: `a_channel_that_has_closed_takes_no_step_during_the_wait_for_a_proof` in `crates/claims/tests/chain/refunds.rs`

**How it showed.** The close was 8 blocks deep. A read had no close and no failure, and did not say that the chain was unknown. A step that received 2,000,000 sat was saved. No release had this bug.

**Cause.** The wait for a proof holds the freeze for a spent funding too, and only a seal refused steps.

**Fix.** During that wait the writer refuses a new step, as overloaded, once three replicas list its channel as closed. The gateway then asks about the chain for every read, and a replica calls it unknown for a channel whose close is held.

**Cost.** In that minute each read takes two more rounds, and a step for a channel that is frozen already may be refused as overloaded before it ends as closing. The phase stays open, and [the failures wait](proof-wait-holds-failures.md).
