# After a fail-back, the fenced standby took over again by restarting

- State: fixed
- Harm: stops
- Found by: an independent tester of the clients and gateway
- Test: `test_failing_back_leaves_the_standby_fenced_across_its_restart` in `testing/faults/tests/test_core_gateway.py`

**How it showed.** Two gateways ran from one folder. After `--allow-takeover` and a restart of the first, a restart of the standby fenced the live one for good.

**Cause.** `--allow-takeover` deleted the entries of all gateways of the folder, and a newcomer may replace any of them.

**Fix.** It keeps the entries, and leaves a permission that the next gateway to serve uses up.
