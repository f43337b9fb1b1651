# The way back from BEHIND can need all five machines up, and all five upgraded

- State: fixed
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: `real_disks_in_place_of_exposed_stores_need_no_proof_and_fence_no_writer` in `crates/consensus/tests/protocol/lost_stores.rs`

**How it showed.** Each machine had rebooted twice since the backups, and one was down. The first newer store left no replica trusted until that machine was back. An operator who went on swapping stores meanwhile was then asked for `replace` on all five. Beside replicas of 0.3.0, the way back meets that release's own bugs.

**Cause.** The returning store knows later incarnations of its peers than their stand-ins live. Each of those must then rejoin, and with none trusted a rejoin needs all five.

**Tried.** A stand-in cannot pass over such an incarnation, since that is also how an old disk learns that it is old. Trusting the four without the fifth could lose what the stand-ins saved with it. The runbook says to wait until all five are trusted after each store.

**Fix.** Disks can be swapped while a machine is down, and none then asks for `replace`. The cluster still resumes only with five machines up, as after any blackout. An empty one can take the place of the missing one. See [salvage](../salvage.md).
