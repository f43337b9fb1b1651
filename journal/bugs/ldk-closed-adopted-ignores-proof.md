# A peer's proof was ignored for an adopted channel that LDK had closed, and its revoked commitment went out

- State: fixed
- Harm: revoked state
- Found by: an independent tester of the LDK connector
- Test: `a_proof_counts_for_a_channel_that_ldk_has_closed` in `crates/ldk/tests/node/adopted_backups.rs`

**How it showed.** On restored stores LDK closed the channel at its start, for an overdue HTLC. The peer greeted within a second. The node broadcast once the wait for a proof was over, and the peer took 9,997,074 sat.

**Cause.** [The handler](ldk-adopted-close-before-proof.md) took our commitment's number from LDK's own greeting, and LDK sends none for a closed channel.

**Fix.** The guard also compares the newest secret that the peer has shown with the commitment that LDK wants signed, whichever comes first.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
