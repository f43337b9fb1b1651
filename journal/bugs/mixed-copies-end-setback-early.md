# Copies from two moments of one setback let a single newer store end it

- State: fixed
- Harm: revoked state
- Found by: a developer, by reading, and an independent tester of the fix
- Test: none, since [the way back](../marks.md#the-way-back) is gone

**How it showed.** First in a test. All five were restored to copies that were made during a setback, one of them after a blackout had renamed it. One current store then ended the setback, though it need not hold every saved update. On real processes, the first fix still published a revoked commitment if only one copy held the setback, and rejoined after the proof had come.

**Cause.** A replica renamed the setback only if it still had the name that its own store came with. Four took the fifth's name, kept it, and told the fifth that the wait was over.

**Fix.** A replica renames whichever setback is open, if it came with its own store or with any that it was compared with. Pages say which did. Taking that of every doubted page renamed new setbacks too, and cost a returning store its count in 3 of 12,000 simulated restores. Two such copies also no longer make up a third name when they meet, which [no sound store would remember](old-store-reopens-setback-in-blackout.md).

**Since 0.5.0.** Setbacks are gone, and the test plays what is left of this scene. See [salvage](../salvage.md).
