# A standby that hung after its takeover cleared the alert, and showed as healthy

- State: fixed
- Harm: wrong answer
- Found by: a tester
- Test: `a_host_is_reported_hung_from_its_takeover_until_its_node_answers` in `crates/cln/tests/scripted/standby.rs`

**How it showed.** PostgreSQL lost its synchronous replica. The first host gave way, and the standby hung as it opened the database. After 150 s with no answer from any node, there was no warning and no alert.

**Cause.** The standby was the writer from its takeover, but its watch began only after the plugins had started.

**Fix.** One watch runs from the signer's start to its exit, and reports `Hung` from the takeover until the first answer. A failover that takes over 3 s so shows in `status` for about 10 s, and one of over 20 s may page.
