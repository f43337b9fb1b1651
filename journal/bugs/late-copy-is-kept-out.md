# A value from a peer, or a full disk, kept a witness's late copy out, so a sound store waited for `attest`

- State: fixed
- Harm: stops
- Found by: two testers, on real disks that drop unflushed writes
- Test: `a_peers_value_keeps_no_late_copy_out…`, `a_peers_record_that_a_full_disk_has_abridged…` and `only_the_same_nodes_promises…` in `crates/store/tests/store/side_by_side.rs`

**How it showed.** After a blackout with late witnesses, three stores stayed unwitnessed although every real disk was back.

**Cause.** All changes that name no channel counted as changes to one thing, so a copied value conflicted with a put in the late frame. And a full disk left states out of a peer's record, which the late copy could then take away.

**Fix.** Each value and each node's promises are a subject of their own, and a peer's value merges by its stamp. [The replay](late-copy-drops-history.md) restores what was left out before the copy is applied, so the rule against abridging is gone. Two changes to one node's promises still keep the copy out, since the later one would overwrite the higher.
