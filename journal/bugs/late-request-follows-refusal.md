# A copy of a step that is held up can be saved after the step was refused

- State: fixed
- Harm: wrong answer
- Found by: a developer, while modelling tickets
- Test: `test_no_answer_proves_untrue` in `testing/faults/tests/test_core_answers.py`

**How it showed.** A step was refused as out of order, so the node took it for unsaved. A second copy arrived once the channel had caught up with it, and was saved.

**Cause.** The gateway judged each copy alone. The same holds for a forward that is declined at one moment and admitted at the next.

**Fix.** Each step voids its channel's earlier [tickets](../tickets.md), its own included.
