# `--check` always failed on a bucket that takes one write a second

- State: fixed
- Harm: stops
- Found by: a tester of 0.7.0
- Test: `a_check_tries_again_when_the_server_asks_for_that` in `crates/marks/tests/marks.rs`

**How it showed.** `pool upgrade` restarted none of five replicas, though every mark landed.

**Cause.** The check made four puts with no pause and no retry.

**Fix.** It tries again 1.1 s after a 429, 500 or 503, twice at most.
