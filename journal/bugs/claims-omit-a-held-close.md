# `claims` said that nothing was pending while a frozen channel's commitment was held back

- State: fixed
- Harm: minor
- Found by: a tester who checked a record of requests
- Test: `meanwhile_that_close_is_listed` in `crates/claims/tests/chain/spent_in_a_blackout.rs`

**How it showed.** A reorg undid a peer's close during the wait for a proof, and the channel was in no list.

**Cause.** A commitment that may be revoked gets no claim, and only claims and confirmed closes were listed.

**Fix.** Each such close is listed as `unsent`. A state that names what holds it would change the wire format.
