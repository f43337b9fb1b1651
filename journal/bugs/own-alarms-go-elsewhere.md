# An added node hears no alarm about its own stuck close, once another node has a channel

- State: open
- Harm: minor
- Found by: a tester of many nodes
- Test: `faults/tests/open/test_own_alarms_go_elsewhere.py`

**How it showed.** Paris's close is the only claim, and is late. The operator sees "1 claims are waiting for fee coins". Paris has no alarm in its events or `GetStatus`. It takes plain use, and any alarm that has no channel. Here the fee wallet is empty.

**Cause.** The code in crates/consensus/src/status.rs clears all chain alarms, also those that name nobody. crates/quorum/src/report.rs sends their events only to the first node, which is documented. So `Late`, `CannotFreeze`, `PricedOut` and `ChainUnreachable` reach an added node by neither way.

**Left to try.** Filter alarms by their channel, and give counted ones to each node whose claims they count.
