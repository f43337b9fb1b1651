# The arithmetic of shares was not constant-time

- State: fixed
- Harm: security
- Found by: the developers
- Test: `shares_are_those_of_the_library_that_earlier_releases_use` in `crates/signer/src/shamir.rs`

**How it showed.** By reading. No leak was measured.

**Cause.** The field's default type multiplies by table look-up, at an index that depends on the secret.

**Fix.** The library's constant-time type takes its place. No test can show the timing, so the one named only shows that the shares are unchanged.
