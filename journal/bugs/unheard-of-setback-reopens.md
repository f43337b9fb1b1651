# After a blackout, an old store from a setback that no other store remembers can stop the cluster, and can mark a sound channel as forked

- State: fixed
- Harm: money
- Found by: the simulator's restores
- Test: `stores_that_once_tripped_do_not_end_a_cluster_that_an_earlier_release_has_resumed` in `crates/consensus/tests/protocol/tripped.rs`

**How it showed.** A store was copied during a setback. The cluster later went back to backups from before that, and the loss was accepted. After a blackout one replica started on the copy, and the other four took its setback up. `accept-loss` ends that, unless the copy's incarnations also make three stores count as lost.

**Cause.** Stores [remember the setbacks that they have got over](old-store-reopens-setback-in-blackout.md), but only the last eight of their own history, and none that ended under 0.3.0. With any other, the four see the same as four stores that return in place of their stand-ins.

**Tried.** Two rules that let the majority decide could each publish a revoked commitment, as that entry tells. Destroy the copies that were made while `status` said `BEHIND`.

**Fix.** No history is given up any more. A store that has tripped names the incarnations that were in service, and no later one takes that up. See [salvage](../salvage.md).
