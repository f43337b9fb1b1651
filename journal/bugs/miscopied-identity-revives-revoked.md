# One replica's certificate on another's host could later get a revoked commitment published

- State: fixed
- Harm: revoked state
- Found by: an independent tester of the operator's tools
- Test: `test_a_replica_never_speaks_with_another_ones_certificate` in `testing/faults/tests/test_operator_hosts.py`, and the last two tests in `crates/consensus/tests/protocol/twins.rs`

**How it showed.** In a rotation, replica 1's files were copied to replica 0's host, and the slip was then mended. Replica 1 stayed trusted while the other four excluded it. Later a zone was lost and one disk was restored, and `close` published commitment 1, where the newest was 4.

**Cause.** Each handshake read the certificate afresh, and never checked whose it was, so process 0 dialled replica 1 as replica 1. That one took the pings for a twin's and retired its own life, but stayed trusted. It went on voting, while a rejoin counted on an excluded replica having no vote.

**Fix.** A process speaks only as the member that it started as, and names the wrong file in its log. A replica refuses a caller with its own certificate, and never takes pings in its own name for a twin's. A store that an earlier release left trusted in a retired life starts doubted.
