# The only gateway was fenced by its own earlier run when the first newer store returned

- State: fixed
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: `test_a_gateway_is_not_shut_out_by_its_own_earlier_runs` in `testing/faults/tests/test_behind_salvage.py`

**How it showed.** The gateway had been restarted twice since the backups, and once on them. With the first newer store back, every update was answered `fenced`.

**Cause.** On the backups the gateway took the epoch after theirs, and the newer store knew of a higher one.

**Fix.** A doubted replica fences nobody by its own store's word, and a store that returns forgets which writer it last heard announced. It keeps its promise, so the writer takes a higher epoch and goes on. Each replica also raises its promise when a setback opens or ends, so that the writer reads every channel again. That leap alone was tried first, and the simulator showed stores that returned before the writer had followed it.

[One case](second-accepted-loss-fences-gateway.md) is left, outside the runbook.

**Since 0.5.0.** Restored stores admit no writer. One that had served on whole images was [fenced again](only-gateway-is-fenced.md), which has another fix.
