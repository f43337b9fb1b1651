# A replica that started again for its witness could exit, since its own earlier start still had the folder locked

- State: fixed
- Harm: stops
- Found by: CI, on a crowded machine
- Test: `test_a_blackout_ends_unaided_once_a_slow_witness_answers[True]` in `testing/faults/tests/test_witness_disks.py`

**How it showed.** Once. The replica logged that its witness answered, and exited with "in use by another replica process". A blackout then lasts until something restarts it.

**Cause.** Every handle of a replica held its history, and so the folder's lock. Nobody joins the threads that call the bucket or the witness, since they may hang, and each has a handle. With a mark that hangs, it failed every time.

**Fix.** Handles no longer own the history.
