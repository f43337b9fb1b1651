# A line of spaces after the RPC password became part of it

- State: fixed
- Harm: minor
- Found by: a review that worked from the manual
- Test: `crates/bitcoind/src/login.rs`

**How it showed.** Bitcoin Core was sent the password, a line end and two spaces, and refused the login.

**Cause.** The whole file was read, and only line ends were stripped from its end.

**Fix.** The password is the one line that is not blank. A file with two is refused.
