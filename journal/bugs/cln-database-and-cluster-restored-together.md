# A Core Lightning database and its cluster that were restored together published a revoked commitment

- State: fixed
- Harm: revoked state
- Found by: a tester of the connectors
- Test: `the_folder_proves_a_cluster_and_a_database_old_together`, `also_if_that_database_lacks_the_channel` and `the_folder_shows_a_database_to_be_old_without_the_cluster` in `crates/cln/tests/scripted/old_state.rs`

**How it showed.** Under the scripted node, all five replicas, their marks and the node's database went back to one moment. The host's folder stayed. The node started as level, and a close while the peer was away published a revoked commitment. No release had this.

**Cause.** [The journal had moved into the database](../cln-standby.md), and took the last secrets with it. The file of 0.6.0 had shown both to be old.

**Fix.** The host's file keeps each guarded channel's last secret too, at most a second late. A start adds it to the journal's. So the database is refused even with no majority. A cluster that answers is shown the secret before that refusal, and then orders no close.

**What remains.** If the folder is lost or restored as well, only the peer has the proof.
