# Whole images of three or more machines can publish a revoked commitment, if no proof comes before the close

- State: open
- Harm: revoked state
- Found by: the developers, and an independent tester of suspected losses
- Test: `whole_images_publish_nothing_revoked_though_no_proof_ever_comes` in `crates/claims/tests/chain/behind.rs`

**How it showed.** All five stores are restored across a reboot, the node has restarted, and no peer reconnects. After a minute, an HTLC of the backup has its revoked commitment published. An ordered close does not wait that minute. Nor does any close if one or two replicas stayed up, and were cut off while the three saved the update.

**Cause.** Every byte that the cluster can read is the same as after a blackout on current disks, when that close is owed.

**Mended for restored stores.** A [durable witness](../durable-witness.md) exposes each restored store, and three lost stores never serve. We had thought that this took a counter in hardware, but any memory outside the restore will do. Three machines that are rolled back with both of their devices still pass, which [no design can prevent](../../docs/promises.md#what-no-design-can-fix).

**A second reader** accepts that for the five machines alone. A counter in hardware, or a witness on another machine, would expose the images at a cost in availability. Neither is built.
