# A full replica whose Bitcoin node was the only one that worked closed a channel for an HTLC that came after its preimage

- State: fixed
- Harm: stops
- Found by: an independent tester of the fix for [missed deadlines](full-replica-misses-deadlines.md), which brought it in
- Test: `an_htlc_that_came_after_its_preimage_closes_only_once_the_node_says_that_it_is_owed` in `crates/claims/tests/chain/full_disks.rs`

**How it showed.** One disk filled, a channel received an HTLC whose preimage was saved already, and the other four replicas' Bitcoin nodes failed. The full replica froze the channel 18 blocks before the expiry.

**Cause.** A view shows an HTLC and its preimage, and not which came first. The peers knew, but tell only when asked or when the HTLC is near at their own height, which had stopped. A replica asked only about the HTLCs that it had seen come late.

**Fix.** A watcher that holds a missed view asks about all of that channel's received HTLCs that are near their deadline. As before, it leaves one alone only while three replicas call it late, and it waits for no answer.

**Cost.** Four messages a second from each replica for each such channel. A close is still needless if fewer than three peers remember that the HTLC was late.
