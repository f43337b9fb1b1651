# With the manual's line, a failover took 140 s if the first database machine was silent

- State: fixed
- Harm: stops
- Found by: a tester
- Test: none in CI; `testing/faults/tests/test_cln_standby.py` runs on the new line

**How it showed.** The first server's address dropped packets, and the standby started 140 s after the loss.

**Cause.** The line `wallet=` had no timeouts, so libpq waited out TCP's retries.

**Fix.** The line has them, and the manual says which replica to promote. An operator must change the line on each host.
