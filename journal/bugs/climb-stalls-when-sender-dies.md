# A penalty's fee stops rising for a block when its sender dies

- State: fixed
- Harm: late penalty
- Found by: the simulator's sieges
- Test: `a_penalty_goes_on_climbing_after_its_sender_dies` in `crates/claims/tests/chain/resending.rs`

**How it showed.** With no estimates and no block rates, the penalty missed its third block.

**Cause.** A deputy counted no miss for a penalty that it had only heard of (`claims/src/broadcaster/pending.rs`).

**Fix.** Hearing of it counts.
