# After restarts and a reorg, a close can wait for fee coins that the wallet has

- State: seen
- Harm: minor
- Found by: the simulator
- Test: none. One of 6,000 seeds of [the unreleased work](../unreleased-work.md) showed it

**How it showed.** All five replicas had restarted, and a reorg followed. A commitment then went out with no child, and was late. For five blocks, which took 2 s, no replica's plan counted any of the wallet's 90 coins.

**Cause.** Not known. Perhaps no scan had ended, which would be [a stated limit](../../docs/on-chain.md#limits-of-our-own).

**Tried.** Nothing.
