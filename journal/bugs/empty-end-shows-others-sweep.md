# An end with no balance reports the other end's whole balance as swept

- State: open
- Harm: wrong answer
- Found by: a tester of many nodes
- Test: `faults/tests/open/test_empty_end_shows_others_sweep.py`

**How it showed.** One output of 9,999,000 sat. `Read`, `channel list` and `channel show` give 9,999,000 swept for both ends, also after pruning, so the books count it twice for good. It takes plain use: a cooperative close between two nodes, with all money at one end.

**Cause.** The code in crates/claims/src/tracker/story.rs: `is_other_ends` matches only closes with exactly two outputs, so both ends count a lone output.

**Left to try.** Assign a cooperative close's outputs by the balances, whatever their number: an end whose balance is absent or trimmed was paid nothing. Siblings with one sweep address share this code.
