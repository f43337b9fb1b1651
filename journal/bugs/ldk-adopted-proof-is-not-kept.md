# An LDK node that stopped for an adopted channel's proof forgets it, and its recovery can publish the revoked commitment

- State: fixed
- Harm: revoked state
- Found by: an independent tester of the fixes
- Test: `a_proof_stops_every_start_until_a_recovery` in `crates/ldk/tests/node/adopted_backups.rs`

**How it showed.** On restored stores the peer proved the loss, and the node stopped. The peer then closed or stayed away, so it showed no secret again. The recovered node broadcast after a minute, for an overdue HTLC, and the peer took 9,997,074 sat.

**Cause.** A node that stops writes nothing, [so that the newer stores can return](ldk-start-on-backups-outranks-newer-store.md). The replicas have no key of an adopted channel, so they cannot check or keep its proof.

**Fix.** The number of the revoked commitment is saved before the node is told `Behind`, in the cluster's last value, which the log never uses. It outranks nothing, and is true of the newer stores too. Every start reads it, and a recovery doubts the channel's payments.

**Cost.** The greeting waits up to 2 s. An older release does not start on a store that has a proof.

The replicas may also be [unable to save it](ldk-adopted-proof-meets-no-majority.md).

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
