# A running node that held the proof let rolled-back machines publish a revoked commitment

- State: fixed
- Harm: revoked state
- Found by: a tester of the LDK router
- Test: `the_newest_true_secret_stops_images_whatever_is_checked_after_it` in `crates/consensus/tests/protocol/checked_secrets.rs`, `an_idle_standby_stops_them_with_no_peer` in `crates/ldk/tests/node/images.rs`

**How it showed.** The machines went back by 11 payments under an LDK node that had been idle since its start. The cluster closed for a settled HTLC, and the peer took the channel.

**Cause.** The writer showed restarted replicas only its own run's updates. A secret from a greeting or the store was checked once. The gateway and Core Lightning had the same gap.

**Fix.** The writer keeps each channel's newest secret that a check has found genuine, and shows them all to each replica that restarts or reconnects. That serves every connector. The guard has each record's secret checked at its start, and the cluster's store now holds those too, so a standby needs no peer.

**Cost.** One more request for each channel at a start, about 70 bytes for each in the writer, and 0.2 s of a restarted replica for 40,000.
