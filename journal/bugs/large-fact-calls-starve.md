# For a while before any release, large calls of facts kept each other from three doubted replicas

- State: fixed
- Harm: money
- Found by: the fixes to reads and restores
- Test: `test_large_calls_of_facts_all_reach_three_doubted_replicas` in `testing/faults/tests/test_core_facts.py`

**How it showed.** After a blackout, calls of over 30 facts went out at two in 10 s, and 20 of 24 cheats were unpunished.

**Cause.** The fix for floods of facts gave such calls two turns. Doubted replicas keep facts at once, but each call then waited 10 s with its turn.

**Fix.** A call of facts gives its turn back after 200 ms.
