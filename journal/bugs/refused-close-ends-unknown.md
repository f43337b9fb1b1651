# A close that every replica refused ended as unknown if one refusal was slow

- State: fixed
- Harm: minor
- Found by: a developer
- Test: `a_close_is_called_refused_though_one_refusal_is_slow` in `crates/consensus/tests/protocol/closing.rs`

**How it showed.** With no majority, a close ended as unknown after 10 s, though nothing had changed.

**Cause.** The client began a second lap before the last refusal came, and a replica that was asked twice can no longer vouch for the call.

**Fix.** It waits up to a second for those who have said nothing, before it asks anyone again.
