# Damage that a second start found raised no alert

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: `damage that each of two starts finds, over a day apart, is a ticket for a day after the second` in `deploy/alerts.test.yml`

**How it showed.** Two starts, over a day apart, each found damage. `QuorumwatchStoreDamaged` did not fire for the second, on which the runbook has the disk replaced.

**Cause.** The count begins at each start, so it read 1 before and after, and the rule looked for an increase.

**Fix.** The rule also fires for a day on any count above zero after a restart, which it sees in the reset of `store_scrubs`.
