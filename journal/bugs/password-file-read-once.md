# A changed `password_file` is not read until a restart

- State: fixed
- Harm: minor
- Found by: a review
- Test: `a_changed_password_file_is_followed_however_it_is_saved` in `crates/bitcoind/tests/login.rs`

**How it showed.** The operator changed `rpcauth` and each replica's file. Every request was refused, and a cheat waited until one replica was restarted.

**Cause.** The password was read with the bundle, while a cookie was read for each request.

**Fix.** Both files are read for each request, by one function.
