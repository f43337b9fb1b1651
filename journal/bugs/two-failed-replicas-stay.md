# Two replicas that could not start could not be drained

- State: fixed
- Harm: stops
- Found by: a tester of pools
- Test: `two_replicas_that_cannot_start_are_drained` in `crates/pool/tests/pool/progress.rs`

**How it showed.** Both hosts were drained, as the manual advises, and the cell stayed at three replicas.

**Cause.** Every drain asked for four ready peers, so each waited for the other.

**Fix.** One rule says whether a cell can spare a replica: one that serves needs four peers that serve as well, and one that does not needs three trusted ones.
