# `move_in` took another node's bundle, and the first payment then closed a channel

- State: fixed
- Harm: minor
- Found by: an independent tester of the clients
- Test: `another_clusters_bundle_changes_nothing` in `crates/ldk/tests/node/mishaps.rs`

**How it showed.** The move and the start succeeded, and a payment ended in "Failed to validate our commitment".

**Cause.** Only `connect` checked the store's home.

**Fix.** `move_in` checks it too, before the takeover.

**Cost.** None.
