# One refused cooperative close disables every other Core Lightning channel with that peer

- State: fixed
- Harm: stops
- Found by: a tester of Core Lightning
- Test: `a_close_that_is_refused_again_and_again_is_forced` in `crates/cln/tests/scripted/terms.rs`

**How it showed.** After a change of the sweep address, the node hung up 14 times in 50 s, and the peer's second channel was of no use.

**Cause.** A refusal hangs up on the peer, and a refused close was negotiated anew without end.

**Fix.** The third refusal of a close in one run closes that channel by force.
