# After a start, nodes that were slow to give blocks held a penalty up for 30 to 76 s

- State: fixed
- Harm: late penalty
- Found by: an independent tester of claims on chain
- Test: `replicas_that_start_answer_a_cheat_while_their_nodes_are_slow_to_give_blocks` in `crates/claims/tests/chain/nodes.rs`

**How it showed.** A cheat on one of 101 channels confirmed while all five replicas were down. Their nodes then answered every call at once but `getblock`. The penalty left after 31 s if that hung, and after 76 s if it took 25 s.

**Cause.** [An earlier fix](first-look-ups-delay-cheat.md) had long queues of look-ups wait for the last three blocks, with no bound but each call's. No release has it.

**Fix.** They wait for at most 3 s (`claims/src/tracker/recent.rs`).

**Cost.** Behind a node that takes longer over three blocks, a recent cheat's calls share it with the first batches again.
