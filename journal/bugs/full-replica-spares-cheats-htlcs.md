# A full replica whose Bitcoin node was the only one that worked did not punish a cheat's HTLC outputs

- State: fixed
- Harm: money
- Found by: an independent tester of the fix for [missed deadlines](full-replica-misses-deadlines.md)
- Test: `a_cheats_htlcs_are_punished_although_their_history_was_missed` in `crates/claims/tests/chain/full_disks.rs`

**How it showed.** One disk filled, a channel carried two HTLCs and moved on, and the other four replicas' Bitcoin nodes failed. The peer confirmed the revoked commitment. Both balances were taken and neither HTLC, until those nodes returned. Release 0.3.0 punished them if it held the channel's opening.

**Cause.** An old commitment's HTLCs are only in the history. A view carries none, and a full replica neither copies nor mends any, to keep its reserve for closes.

**Fix.** While it watches alone and cannot explain a confirmed commitment, a full replica reads that channel's history from one peer after another, up to that commitment. It hands the last 131,072 HTLCs to its watcher, in memory. That reaches past a row that lists all pending ones. Storing the rows was rejected: a peer can make a history larger than the reserve.

**Cost.** Only during those two faults: each try reads the channel's history from its start, and a few megabytes are held until the channel is pruned. History from before release 0.3.0 has no such rows, so an HTLC that stayed pending through 131,072 others there waits for a second node.
