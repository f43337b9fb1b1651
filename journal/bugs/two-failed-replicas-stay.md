# Two replicas that run and cannot vote could not be drained until they were stopped

- State: fixed
- Harm: stops
- Found by: a tester of pools
- Test: `two_replicas_that_run_and_cannot_vote_are_drained` in `crates/consensus/tests/protocol/moves.rs`

**How it showed.** Two hosts lost their witness disks. Both were drained, as the manual advises, and the cell stayed at three replicas.

**Cause.** A drain needed four ready peers, so each waited for the other.

**Fix.** The voters, the placer and the agents all ask `Service::is_spare`: three are trusted, and no peer serves worse than the slot that goes. A lost store is the worst, so it may go beside another, and nothing else may go beside it.

**Tried.** The rule in the placer alone was not enough. The guess that a lost witness disk stops the start was wrong: such a replica runs, doubted and hung, so its peers do not miss it.
