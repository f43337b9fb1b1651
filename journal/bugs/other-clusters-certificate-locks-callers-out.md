# Another cluster's certificate, copied by mistake, locked out the member's own callers

- State: fixed
- Harm: stops
- Found by: a tester of the operator's tools, before the change was released
- Test: `another_clusters_certificate_revokes_no_caller` in `crates/wire/tests/links.rs`

**How it showed.** The file was put right again, and the gateway went on refusing its node's certificate until a restart.

**Cause.** A process takes the series of its own certificate as a revocation of the older ones. It checked the member that the file names, and not the cluster.

**Fix.** A file of another cluster is refused before its series is read.
