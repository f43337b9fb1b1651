# A close that one replica refused for a cause could be reported as lacking a majority

- State: fixed
- Harm: minor
- Found by: CI
- Test: `a_refused_close_names_its_cause_whichever_refusal_comes_last` in `crates/consensus/tests/protocol/hurried_closes.rs`

**How it showed.** A close to an address that only two replicas name was once not refused as a bad closing. On starved cores the same test got "no majority" once and "unknown" three times. It never got a signature.

**Cause.** A slow replica's close also goes to the next. When that one named the cause first, the client waited for the slow one, and then reported only the last refusal.

**Fix.** The client keeps the cause. The test on real processes asks again after "unknown", as a node must.
