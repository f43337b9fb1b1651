# Three or more disks that go back in time unnoticed can publish a revoked commitment, if no proof comes before the close

- State: open
- Harm: revoked state
- Found by: the developers, and an independent tester of suspected losses
- Test: `three_silently_old_disks_publish_nothing_revoked_though_no_proof_ever_comes` in `crates/claims/tests/chain/behind.rs`

**How it showed.** All five stores are restored across a reboot, the node has restarted, and no peer reconnects. After a minute, an HTLC of the backup has its revoked commitment published. An ordered close does not wait that minute. Nor does any close if one or two replicas stayed up, and were cut off while the three saved the update.

**Cause.** Every byte that the cluster can read is the same as after a blackout on current disks, when that close is owed.

**Tried.** The wait of a minute covers a node or peer that is back by then. Waiting for ever would lose every pending HTLC whenever the node dies with the cluster. No rule inside the cluster can serve both cases, as [the promises](../../docs/promises.md#what-no-design-can-fix) argue. It would take a counter that no restore can turn back, such as one in a hardware signer.
