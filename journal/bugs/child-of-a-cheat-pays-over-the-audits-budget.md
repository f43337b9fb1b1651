# A child that gets a cheat confirmed can pay over twice the dearest market rate

- State: seen
- Harm: minor
- Found by: [the last check](../last-check.md#the-two-failures)
- Test: none in CI. `acts` in `scripts/check-promises` showed it

**How it showed.** Two of 10,429 transactions for cheats paid 153,000 sat each, to take 100 million. The audit allows such a child twice the dearest market rate of the run.

**Cause.** Not known. It may have bid against our own closes, as a penalty may, and the audit would then be too strict.
