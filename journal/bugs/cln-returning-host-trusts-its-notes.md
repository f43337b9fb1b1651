# A host that took over again trusted an unguarded commitment that another host had revoked

- State: fixed
- Harm: revoked state
- Found by: a tester of the connectors
- Test: `a_host_doubts_a_database_that_another_has_recovered` in `crates/cln/tests/scripted/standby.rs`

**How it showed.** Under the scripted node, one host recovered and went on. A second took over, and later recovered an older database. Back on the first, the node was given a preimage for which it would close an unguarded channel at a revoked commitment. No release had this.

**Cause.** After a recovery, a host notes the channels whose newest commitment it knows again. Only its own next recovery cleared that note, and the note no longer moves with the database.

**Fix.** A host clears it whenever it replaces a writer that was not its own.
