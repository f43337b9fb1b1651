# A restart lost a funding transaction that `may_broadcast` had held, and the channel stayed pending

- State: fixed
- Harm: stops
- Found by: a tester of the LDK connector
- Test: `an_opening_whose_held_funding_is_lost_ends` in `crates/ldk/tests/node/mishaps.rs`

**How it showed.** After a stop during an outage, both ends waited for a funding that nobody had.

**Cause.** LDK takes the transaction for sent, and on a node's own store never offers it again.

**Fix.** The store notes each funding while it is held. A start ends those openings, and names each transaction in an `Alarm`. Handing it back would need a call that existing nodes do not make.

**Cost.** Two writes for an opening. The cluster [keeps the unfunded channel](ldk-failed-opening-stays-open.md).
