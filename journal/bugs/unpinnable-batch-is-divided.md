# A batch of claims by preimage that missed one block was divided, and a short wallet could pay for only half of the parts

- State: fixed
- Harm: money
- Found by: the simulator
- Test: `a_batch_that_no_peer_can_pin_is_not_divided` in `testing/sim/tests/seeds.rs`

**How it showed.** In seed 92100630 of `--sieges --short-wallet`, two of four reserved HTLCs expired.

**Cause.** The batch went out a quarter of a second before a block, which left it out. That looked like a pin, so it became four transactions that replaced each other. A pinned close held the other coins.

**Fix.** A batch that no peer can spend yet is not divided for a miss.
