# A busy LDK node made commits that nothing was waiting for

- State: fixed
- Harm: minor
- Found by: a developer, by reading
- Test: `a_deadline_goes_with_its_commit` in `crates/ldk/src/store/commits.rs`, and the count of commits that `testing/ldk-rig/examples/ldk_fleet` prints

**How it showed.** A router at 19 payments a second encoded its manager 81 times a second, where 72 would do.

**Cause.** A change of the manager alone started a timer of 100 ms. A commit did not end that timer, which later took the next timer's flag for its own.

**Fix.** What is staged has one deadline, which goes with it into the commit. Timers only wake the node.
