# A replica with no free block stayed full after all its values were halved

- State: fixed
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: `halved_values_that_outweigh_the_headroom_give_room_back` in `crates/store/tests/store/way_out.rs`

**How it showed.** It kept 300 MiB in files where its peers had 166 MiB, and stopped taking the shorter puts.

**Cause.** A reclaim filed all shrunken values at once, which the headroom could not hold.

**Fix.** A full disk files 1 MiB at a time, in the order of the files that they leave, and gives that room back before the next.

**Cost.** What is current in a file may be written several times meanwhile.
