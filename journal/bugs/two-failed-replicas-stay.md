# Two replicas that run and cannot vote cannot be drained until they are stopped

- State: open
- Harm: stops
- Found by: a tester of pools
- Test: `two_replicas_that_run_and_cannot_vote_are_drained` in `crates/consensus/tests/protocol/moves.rs`

**How it showed.** Two hosts lost their witness disks. Both were drained, as the manual advises, and the cell stayed at three replicas.

**Cause.** A drain needs four ready peers, so each waits for the other.

**Left to try.** The voters must follow the placer's rule, after a change to the model: a replica that serves needs four peers that serve as well, and one that does not needs three trusted ones.

**Tried.** With that rule in the placer alone, two replicas that end at every start are drained, as `two_replicas_that_cannot_start_are_drained` in `crates/pool/tests/pool/progress.rs` shows. The guess that a lost witness disk stops the start was wrong: such a replica runs, doubted and hung, so its peers do not miss it.
