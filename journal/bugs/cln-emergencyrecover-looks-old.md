# After `emergencyrecover`, Core Lightning's next start calls the newest state old

- State: fixed
- Harm: stops
- Found by: a tester of Core Lightning
- Test: `a_stub_from_an_emergency_recovery_makes_no_state_old` in `crates/cln/tests/scripted/starts.rs`

**How it showed.** The node refused to start, and the `recover` that it asked for closed a new channel.

**Cause.** The command adds stubs after the start, and each was taken for a guarded channel that the journal had lost.

**Fix.** A stub, which has the short id 1x1x1 and is never resumed, is not compared with the journal.
