# The way back from BEHIND can need all five machines up, and all five upgraded

- State: open
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: `three_newer_stores_end_it_though_a_machine_is_down` in `crates/quorum/tests/protocol/setbacks.rs`

**How it showed.** Each machine had rebooted twice since the backups, and one was down. The first newer store left no replica trusted until that machine was back. An operator who went on swapping stores meanwhile was then asked for `replace` on all five. Beside replicas of 0.3.0, the way back meets that release's own bugs.

**Cause.** The returning store knows later incarnations of its peers than their stand-ins live. Each of those must then rejoin, and with none trusted a rejoin needs all five.

**Tried.** A stand-in cannot pass over such an incarnation, since that is also how an old disk learns that it is old. Trusting the four without the fifth could lose what the stand-ins saved with it. The runbook says to wait until all five are trusted after each store.
