# For a minute after a blackout, a channel that its peer had closed still took steps, so a payee that ignored `FundingSpent` could give its preimage for nothing

- State: fixed
- Harm: money
- Found by: independent testers of the core and of the operator's tools
- Test: `a_channel_that_has_closed_takes_no_step_during_the_wait_for_a_proof` in `crates/claims/tests/chain/spent_in_a_blackout.rs`

**How it showed.** The close was 8 blocks deep. A read had no close and no failure, and did not say that the chain was unknown. A step that received 2,000,000 sat was saved, and a forward of such an HTLC was signed. Release 0.5.0 refuses the step.

**Cause.** The wait for a proof held the freeze for a spent funding too, and only a seal refused steps.

**Fix.** A channel is frozen at once if it has closed at a commitment of the peer's that its record has, which on current stores is every close. Each vote for that freeze stores the close as held, and the wait then binds our commitment, which a reorg would call for, and the pruning.
Any other spend is a sign of whole images, or one Bitcoin node's invention. That freeze still waits, and a replica that sees the spend takes no new step meanwhile.

If images did freeze a channel, the real disks leave it to its peer, who has closed it already. Its outcomes are then worked out from their later state.

| option | why not |
| --- | --- |
| The writer refuses such steps as overloaded | Built. A request had no answer for a minute beside a connected majority, which the replay of a blackout caught. |
| The writer takes them, and forwards nothing from them | Built, and now removed. A payee still lost. |
| Freeze on every spend | Images would fork each channel that had closed at a later commitment, and one wrong node could have any channel left to its peer. |
| Freeze as for a cooperative close, which publishes nothing | An unfinished forced seal on one image would merge into it, and be published. |
| Hold every commitment that nobody ordered | Those that were frozen before the blackout would not be bumped for a minute. |
| Only the freezing replica stores the close as held | The others would get the certificate without it, and publish after a reorg. The model and a mutant show that. |

**Cost.** If a reorg undoes such a close, ours goes out when the wait ends. On whole images, a peer that closes at a commitment which only the real disks know to be revoked has the HTLCs that it lacks told as failed, as in 0.5.0, though they may have been paid later.
The chain has not paid those, and the cheat is punished when the disks return.
