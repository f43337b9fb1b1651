# A Core Lightning node that loses its disk while it reaches no replica can lose what it has just paid an unguarded payee

- State: fixed
- Harm: money
- Found by: a review
- Test: `a_preimage_outlives_its_disk_with_no_replica` in `crates/cln/tests/scripted/preimages.rs`

**How it showed.** Under the scripted node, the payee settled a forward from a guarded channel while all five replicas were down. The node recovered from a backup, and the payer took 500,000 sat back.

**Cause.** Once the HTLC has left both commitments, the payee never needs to show the preimage again, and our only copy is on that disk.

**Fix.** An unguarded `channeld` hears a fulfil only once one trusted replica has flushed its preimage, if a guarded channel's commitment lists an HTLC with that hash. Until then the HTLC stays in the commitments, so the payee must show the preimage again or on chain.
That also ends the moment in which, with replicas up, only the journal had it. There is no threshold by amount.

**Cost.** One round trip and flush for each such fulfil. While no trusted replica with that HTLC can be reached, that peer's later messages on the channel wait too. [With one they go on](cln-preimage-stalls-unguarded-channel.md).

**The tests changed.** The payee now claims on chain if its fulfil is held. `a_preimage_outlives_a_restart_in_an_outage` gets its preimage from `onchaind`, since a fulfil no longer passes there. The two scenes with one replica lose the disk at once, and not after 5 s.
The tester's scene for [a restart in an outage](cln-restart-drops-unsaved-preimage.md) waits for the onward HTLC to end while no replica is reached, which this fix forbids. `test_a_preimage_that_came_while_cut_off_outlasts_a_restart` replaces it, and stops the payee instead.
