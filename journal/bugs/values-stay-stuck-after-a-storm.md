# If two replicas are rebuilt while a value's last holder cannot read it, and its holders leave just afterwards, the other three cannot read it

- State: open
- Harm: stops
- Found by: the simulator, in 4 of 20,000 seeds
- Test: `values_are_put_and_read_again_after_every_storm` in `testing/sim/tests/seeds.rs`

**How it showed.** Seeds 3538, 7812, 13794 and 19600 break the rule that a majority puts and reads values. Only the first was read.

**Cause.** Two emptied replicas rejoined with the value's stamp alone, since its last holder's reads failed, and were then trusted. That holder recovered and one more replica copied the bytes, but those two were cut off before the rest had them. No bytes were lost.

**Left to try.** A replica that lacks a value's bytes asks every peer at once, and counts as one of the two that may be away until it has them. The test goes by seeds, so it may stop showing the bug when timings change.
