# A new pool showed as settled before its first map, and the next command refused

- State: fixed
- Harm: minor
- Found by: CI
- Test: `test_a_change_waits_for_a_new_placer_to_hear_the_hosts` in `faults/tests/test_pool_commands.py`

**How it showed.** `pool status --wait` returned, and `pool adopt` then said that the pool had never run. Nothing was changed.

**Cause.** A placer that was just elected has heard no host yet, so its first map calls them all silent. Until that map, a host with a report counted as up.

**Fix.** A pool without a map has not settled. After any election, a command that changes the folder gives the placer 10 s to hear a host.
