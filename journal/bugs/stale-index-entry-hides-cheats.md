# One stale entry in a node's spender index hides other cheats, with no alarm

- State: fixed
- Harm: late penalty
- Found by: an independent tester of suspected losses
- Test: `test_one_stale_index_entry_hides_no_other_cheat` in `testing/faults/tests/test_chain_penalties.py`, and `one_stale_index_entry_hides_no_other_cheat_and_raises_an_alarm` in `crates/claims/tests/chain/nodes.rs`

**How it showed.** The index named a stale block for one honest close. After a start, none of 20 cheats was punished in 150 blocks.

**Cause.** One block off the best chain fails its whole batch, which is never split and never counts towards the alarm (`claims/src/tracker/past.rs`, `look_ups.rs`).

**Fix.** A stale entry leaves only its own output unanswered. That is asked about again, and raises the alarm for look-ups after 2 s. A batch whose answer is twice unusable is halved.
