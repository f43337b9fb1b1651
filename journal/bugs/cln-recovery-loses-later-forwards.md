# Once Core Lightning had recovered, it lost any later forward between unguarded channels whose payer stayed away

- State: fixed
- Harm: money
- Found by: a tester of the latest fixes
- Test: `a_recovery_holds_back_only_the_preimages_of_its_own_htlcs` in `crates/cln/tests/scripted/unguarded.rs`

**How it showed.** The payee claimed 500,000 sat of a new forward on chain, and the incoming HTLC expired with its channel open. 0.5.0 did not have this bug.

**Cause.** After any recovery, [an earlier fix](cln-recognised-close-publishes-revoked.md) held every preimage from an unguarded close until its payer was connected.

**Fix.** A recovery records its database's incoming HTLCs in the journal, and only their preimages wait. A later HTLC shows that its peer has agreed with the database.

**Cost.** If another old database is put under the newer journal with no new `recover`, its other HTLCs between unguarded channels are treated as on a stock node.
