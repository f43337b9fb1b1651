# After a recovery, a guarded close that the node recognised could make it publish a revoked commitment

- State: fixed
- Harm: revoked state
- Found by: a review
- Test: `a_recovery_closes_no_channel_that_may_have_moved_on` in `crates/cln/tests/scripted/unguarded.rs`

**How it showed.** By reading, and under the scripted node. The node got a forward's preimage, with which it closes the unguarded incoming channel at the backup's commitment.

**Cause.** [The earlier fix](cln-recovery-publishes-revoked.md) held back only the preimages that the connector supplies. It also judged each closing channel by itself, though a recovery shows the whole database to be old.

**Fix.** The journal records the recovery. From then on a preimage that a guarded channel's `onchaind` finds waits in the same way.
So does one from an unguarded channel's, [if the recovered database had its HTLC](cln-recovery-loses-later-forwards.md). A channel that is opened later does not wait, or any peer could hold its preimages back with a stray HTLC of the same hash. Nothing is forwarded between such a channel and an unguarded one.

**Cost.** Those forwards are declined for good. The journal's header has format 2, to which a start migrates it.
