# Three replicas that restart while the other two are out of reach hold closes for HTLCs back for up to a minute

- State: fixed
- Harm: stops
- Found by: a second reader of the checks, with the simulator
- Test: `three_that_restart_while_two_are_cut_off_do_not_wait` in `crates/consensus/tests/protocol/proof_wait.rs`

**How it showed.** The simulator excused the wait for a proof whenever the connected replicas said that they were waiting. Judged by the stops that it had made, some runs wait though all five were never down at once. The wait ends as soon as a replica that stayed up answers.

**Cause.** A process starts with the wait ahead of it, and only a peer that has outlived it can end that early. Three that restart together see the same as three that are the first back from a blackout.

**Fix.** A store logs what is left of its wait, and believes that under a witness (`consensus/src/trust/proof_wait.rs`).
