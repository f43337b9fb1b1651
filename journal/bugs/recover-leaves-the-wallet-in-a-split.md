# `recover` exited with 0 and "Keep 0 sat" while nearly all the fee wallet waited in a split

- State: fixed
- Harm: wrong answer
- Found by: a tester
- Test: `test_a_split_that_waits_in_the_mempool_is_named_and_a_second_run_fetches_it` in `testing/faults/tests/test_recover.py`

**How it showed.** A cluster was lost with a top-up's split in the mempool. `recover` withdrew 2 of 52 million sat and called that done. The rest came back to the abandoned fee address.

**Cause.** The plan dropped every coin that a transaction other than a withdrawal spends, so it was neither taken nor kept.

**Fix.** Such coins are a third part of the plan, with those that were spent since the scan. `fee-wallet withdraw` and `recover` print their sum, and `recover` sends the rest, exits with 1 and says to run it again. It replaces no such transaction, since an anchor's child may be paying for a close.
