# Each new placer first published every host as silent

- State: fixed
- Harm: minor
- Found by: a tester of pools, and CI
- Test: `a_new_placer_calls_no_host_silent_that_it_has_yet_to_hear` in `crates/pool/tests/pool/progress.rs`, and the test after it

**How it showed.** For under a second `pool status` of a healthy pool said `NOT READY`. The test of adoption failed now and then, because `pool status --wait` passed before the first map, and `pool adopt` then met that map.

**Cause.** The placer took a host that it had yet to hear for silent, and the overview took one that no placer had judged for up.

**Fix.** A new placer keeps the last map, without its repairs and its leave to delete stores, until it has heard every host or has listened for 4 s. A pool is settled only with a map that names every host. A command that changes the folder gives the placer 20 s to hear one.

**Cost.** A new placer orders nothing for up to 4 s.
