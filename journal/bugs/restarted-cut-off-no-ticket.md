# A replica that restarted while it was cut off raised no alert

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: `a replica that has reached no peer since its start is behind` in `deploy/alerts.test.yml`

**How it showed.** It held none of 71 updates, and after 6 minutes no alert was pending.

**Cause.** The rule needed a lag of over 30 s, and a replica has no lag until it has once compared notes.

**Fix.** A trusted replica with no lag counts as behind.
