# A value that is damaged on its only two holders keeps a replica from rejoining until its node puts it again

- State: open
- Harm: stops
- Found by: a review
- Test: `a_rejoin_gives_up_no_saved_bytes_for_a_put_that_is_damaged_on_the_only_two_that_have_it` in `crates/consensus/tests/protocol/values.rs`

**How it showed.** Only in a test. A put reaches two replicas, is damaged on both, and a third replica then rejoins.

**Cause.** The rejoining store may have been the put's third holder, so it cannot pass over it. The put may also be unsaved, so it cannot take the bare stamp.

**Tried.** [Taking the stamp](../values-on-disk.md) ended the wait, but the other replicas then gave up the last acknowledged bytes. A replica could keep both, which needs a second record for each value.
