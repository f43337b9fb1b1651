# If two replicas were rebuilt while a value's last holder could not read it, and its holders left a moment after it could, the other three could not read it

- State: fixed
- Harm: stops
- Found by: the simulator, in 4 of 20,000 seeds
- Test: `a_last_holder_that_reads_again_for_a_moment_is_enough_for_the_others` in `crates/consensus/tests/protocol/unreadable_values.rs`, and `values_are_put_and_read_again_after_every_storm` in `testing/sim/tests/seeds.rs`

**How it showed.** Four seeds broke the rule that a majority puts and reads values. In each, all three replicas that had saved a put failed at once: two were emptied, and the third's reads failed. The two rejoined with the stamp alone. No bytes were lost.

| seed | the holder could read for this long before it was cut off | who had the bytes then |
| --- | --- | --- |
| 3538 | 0.5 s | it and one more, both away |
| 7812 | 0.5 s | it alone |
| 13794 | 0.2 s | it alone |
| 19600 | 0.08 s | it alone. The others had the put before |

**Cause.** A replica asked one peer every 250 ms, so it came to the holder once a second. And the judge demanded a read however soon the only holder left, which no replica can give.

**Fix.** After a turn that brought no bytes, a replica also asks every peer that owes it no answer. The judge brings the absent replicas back if one's reads failed until under 400 ms before it left, and no other has the bytes. `status` already counts a replica that has only a stamp as damaged, and so not as spare.

**Cost.** Up to four times the requests while no peer can give a value.
