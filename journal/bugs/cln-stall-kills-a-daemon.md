# A Core Lightning whose terminal was closed died of any stall of 15 s

- State: fixed
- Harm: stops
- Found by: a tester
- Test: `a_host_that_can_say_nothing_takes_over_all_the_same` in `crates/cln/tests/scripted/standby.rs`

**How it showed.** A node started with `--daemon` shut down after a pause of 22 s, and its log gave no cause.

**Cause.** The warning went out by `eprintln!`, which panics if the write fails, and a panic ends the signer.

**Fix.** Every such line goes through one function that ignores the failure, and a lint forbids the macro in that crate. No other program uses it.
