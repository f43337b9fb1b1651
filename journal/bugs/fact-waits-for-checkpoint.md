# A fact or a freeze could wait for a whole checkpoint

- State: fixed
- Harm: stops
- Found by: a developer, by reading
- Test: `a_fact_does_not_wait_for_an_overdue_checkpoint_and_an_update_does` in `crates/store/tests/store/chores.rs`

**How it showed.** With the log four intervals ahead of a checkpoint, the next write of any kind waited for it.

**Cause.** The bound on the log's memory did not tell writes apart.

**Fix.** Only updates, values and copied history wait. Without those there can be only so many facts and freezes.
