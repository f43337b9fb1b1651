# Two stores that were attested for want of a witness could wait for ever for a third to claim its mark

- State: fixed
- Harm: stops
- Found by: the simulator, in 1 of 20,000 storms, before any release had it
- Test: storm 2452 at commit ceb2dbf7. A directed test with two empty stores did not reproduce it

**How it showed.** One store was old and one damaged, both with `replace`. Two were attested, and the fifth passed its mark but never claimed it. `status` asked for nothing.

**Fix.** An attested store takes a life once only claims are lacking, so that its pages count in its peers' rejoins.
