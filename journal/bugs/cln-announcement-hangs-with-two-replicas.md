# After a start with no majority, an announcement hangs all of Core Lightning

- State: fixed
- Harm: stops
- Found by: a tester of Core Lightning
- Test: `an_announcement_is_signed_after_a_start_without_a_majority` in `crates/cln/tests/scripted/starts.rs`

**How it showed.** `getinfo` had no answer until the majority was back, though two replicas ran.

**Cause.** The signature, which any one replica gives, was asked for only after the takeover.

**Fix.** It is asked for through the client that is still taking over.
