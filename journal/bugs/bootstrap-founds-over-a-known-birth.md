# `bootstrap` founds a second cluster from the bundle that founded the first

- State: fixed
- Harm: stops
- Found by: a review
- Test: `a_start_on_unmounted_disks_and_a_second_bootstrap_lose_nothing` in `crates/quorumwatch/tests/operator/bootstrap.rs`

**How it showed.** After a blackout no data disk was mounted, and the operator ran `bootstrap` again. An empty cluster said that it was serving, and nothing guarded the channels.

**Cause.** The command read the bundle's birth only afterwards, to warn.

**Fix.** It reads the birth first, and refuses any other (`client/src/birth.rs`).
