# `move` gave no drain order, and said nothing, if the old replica missed one answer

- State: fixed
- Harm: minor
- Found by: repeated runs of a test on a busy machine
- Test: `test_move_says_so_if_the_old_replica_missed_the_order` in `testing/faults/tests/test_moved_addresses.py`

**How it showed.** In 3 of 40 runs a successor was refused at every start. The first guess, that the votes came too late, was wrong: starting it again did not help.

**Cause.** The command read the replica's status once, and took silence for a stop.

**Fix.** It always gives the order, repeats it while any peer hears that replica, and says what came of it.
