# An end with no balance reports the other end's whole balance as swept

- State: fixed
- Harm: wrong answer
- Found by: a tester of many nodes
- Test: `each_end_of_a_cooperative_close_is_shown_its_own_output` in `crates/claims/tests/chain/both_ends.rs`

**How it showed.** One output of 9,999,000 sat. `Read`, `channel list` and `channel show` give 9,999,000 swept for both ends, also after pruning, so the books count it twice for good. It takes plain use: a cooperative close between two nodes, with all money at one end.

**Cause.** The code in crates/claims/src/tracker/story.rs: `is_other_ends` matches only closes with exactly two outputs, so both ends count a lone output.

**Fix.** An absent output counts as one of zero, and the outputs go to the ends by their balances, as two always did.

**Cost.** None. Tombstones that were written before keep their figure.
