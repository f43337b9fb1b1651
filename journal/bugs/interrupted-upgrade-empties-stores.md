# An upgrade that was killed left stores that the old release accepted and set aside

- State: fixed
- Harm: lost data
- Found by: an independent tester of the operator's tools
- Test: `an_upgrade_that_is_killed_leaves_a_store_that_is_untouched_or_that_earlier_releases_refuse` in `crates/store/tests/store/upgrades.rs`

**How it showed.** All five first starts after 0.1.0 were killed, and 0.1.0 was started again. It set every store aside and served, empty. Four cheats kept 39,993,736 sat.

**Cause.** The history was moved before the identity, by which an earlier release knows a newer store, was rewritten.

**Fix.** The identity is rewritten before anything else.

**Cost.** A first start that fails has already closed the way back to 0.1.0 and 0.2.0.
