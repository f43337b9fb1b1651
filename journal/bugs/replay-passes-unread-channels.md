# `replay` reports no violation though it has not read every channel back

- State: fixed
- Harm: wrong answer
- Found by: a review
- Test: `test_a_run_whose_channels_cannot_be_read_back_fails` in `testing/faults/tests/test_player.py`

**How it showed.** After [one failed read](large-reads-are-refused.md) the player stopped looking for lost updates, and exited with 0.

**Cause.** The failure was only a note, even if a saved channel was unknown.

**Fix.** After a failed read the player ends the trace's faults, and tries again for as long as `--patience` allows. One that still fails is a violation.
