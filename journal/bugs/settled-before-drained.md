# `pool status --wait` succeeded while a draining host still held its replica

- State: fixed
- Harm: wrong answer
- Found by: a tester of pools
- Test: `a_drain_whose_successor_cannot_start_never_passes_for_done` in `crates/pool/tests/pool/progress.rs`

**How it showed.** The only standby's successor could not start, and the placer restarted. The command then told the operator that a live replica's host could be switched off.

**Cause.** A move that could not be ordered set neither work nor a wait, which passed for rest.

**Fix.** Choosing a target gives a host or a wait, and nothing else. The seeded histories assert that at every turn. The successor of an earlier attempt no longer stands in the way of the same move.
