# A lagging replica takes a restored backup's word that it has caught up, and tells a paid HTLC as failed

- State: fixed
- Harm: wrong answer
- Found by: a tester who checked a record of clients' calls
- Test: `a_restored_backup_does_not_vouch_that_a_paid_htlc_has_failed` in `crates/consensus/tests/protocol/writers/laggards.rs`

**How it showed.** Two replicas missed a preimage, and returned beside one that was restored from a backup, while the other two were down. One stream told the HTLC as paid and then as failed.

**Cause.** Any two peers' listings made a replica current, also a doubted store's. Failures, `is_unknown` and late HTLCs all rest on that.

**Fix.** A store that is not trusted for every channel never calls its listing complete. A replica that reaches the end of such a listing turns to its other peers. `lag_ms` and the age of the cover for forwards still count doubted peers: held to the same rule, a restore by the runbook never saw its lost store catch up, and a rejoining third voter stopped all offers.

**Cost.** With fewer than three trusted replicas, no failure is told. The messages are unchanged, but a replica of 0.5.0 that follows a doubted one lists it without a pause.
