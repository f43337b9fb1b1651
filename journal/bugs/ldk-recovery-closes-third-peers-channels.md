# In an LDK recovery, one lost channel closes both healthy channels of a waiting HTLC that is bound for another peer

- State: open
- Harm: stops
- Found by: an independent tester of the fixes
- Test: `a_lost_channel_closes_none_of_a_forward_to_another_peer` in `crates/ldk/tests/node/recovery_bugs.rs`

**How it showed.** A payment was waiting in the backup, and was never forwarded. Only a channel with a third peer was lost. The guard closed the outgoing channel for the forward, and then the incoming one for the refund.

**Cause.** `Losses::doubt` gives every waiting HTLC to every lost channel, and `maybe_forwarded` forbids it on all channels. LDK can only have used a channel with the peer that the onion names. This is a regression of the fix of `ldk-recovery-forwards-twice` (3227c24).

**Tried.** No fix was tried.
