# A second `move` that no replica answered wrote a bundle that could never start

- State: fixed
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `test_two_moves_that_no_replica_answers_give_two_generations` in `testing/faults/tests/test_moves.py`

**How it showed.** Both runs wrote generation 1, and the second successor exited as superseded.

**Cause.** The generation came from the operator's stored roster alone.

**Fix.** With no majority, it follows the greater of that and the bundle's own, and says that none answered. A generation may be skipped.
