# An added node hears no alarm about its own stuck close, once another node has a channel

- State: fixed
- Harm: minor
- Found by: a tester of many nodes
- Test: `testing/faults/tests/test_own_alarms_go_elsewhere.py`

**How it showed.** Paris's close is the only claim, and is late. The operator sees "1 claims are waiting for fee coins". Paris has no alarm in its events or `GetStatus`. It takes plain use, and any alarm that has no channel. Here the fee wallet is empty.

**Cause.** The code in crates/consensus/src/health/status.rs clears all chain alarms, also those that name nobody. crates/quorum/src/report.rs sends their events only to the first node, which is documented. So `Late`, `CannotFreeze`, `PricedOut` and `ChainUnreachable` reach an added node by neither way.

**Fix.** An alarm that names no channel goes to every node, as the figures of the chain and the fee wallet already did. A node's status also lists the alarms about its own channels.

**Cost.** An added node hears of late claims that are another's, as the first node always has.
