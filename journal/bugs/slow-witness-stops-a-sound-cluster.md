# One witness that stalled for 8 s at a boot stopped a sound cluster until an operator acted

- State: fixed
- Harm: stops
- Found by: a tester of the fixes
- Test: `test_a_blackout_ends_unaided_once_a_slow_witness_answers` in `testing/faults/tests/test_witness_disks.py`

**How it showed.** After a blackout nothing was saved, though all five stores and witnesses were whole. No release has this bug.

**Cause.** [A start now gives up on a witness that hangs](unmounted-witness-stops-penalties.md), and the store then stayed unwitnessed for as long as the process ran.

**Fix.** The replica keeps asking a witness that it could not read. Once that answers, it starts again within the same process, unless it has rejoined meanwhile.
