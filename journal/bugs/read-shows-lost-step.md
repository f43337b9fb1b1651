# A read showed a step that no majority had, and the next step erased it

- State: fixed
- Harm: money
- Found by: an independent tester of the clients and gateway
- Test: `a_step_that_a_read_has_shown_outlasts_the_replicas_that_held_it` in `crates/consensus/tests/protocol/writers/tails.rs`

**How it showed.** After a partition, `Read` showed a revocation that two replicas held. The next step, which followed that `seq`, was saved in its place. The peer published the commitment, unpunished, and kept 7,998,692 sat. With one replica and the node cut off, 11 or 12 of 60 channels lost a revocation that way.

**Cause.** A read returned any checked tail, and saved nothing. To allow for that, `follows` could name the update after the writer's tip.

**Fix.** A node's read waits in the channel's lane, where a tail that is found is saved, and shows nothing past the writer's tip. `follows` must name the tip, which `a_step_that_follows_an_update_which_was_never_saved_is_refused` tests. The simulator's oracle judges each read of a node.

**Cost.** A new writer's first read of a channel takes a round trip more. A read waits behind a step in flight or an unfinished freeze, and is refused after 10 s.
