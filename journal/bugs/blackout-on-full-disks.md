# After a blackout three full disks never rejoined, and the node could not read what to free

- State: fixed
- Harm: stops
- Found by: a tester of the store
- Test: `full_disks_rejoin_after_a_blackout_beside_a_writers_window_of_puts` in `crates/consensus/tests/protocol/way_out.rs`

**How it showed.** The third disk to fill lacked a dozen puts that had been in flight. After a power cut, every read of values ended as `NoMajority`.

**Cause.** A full disk's rejoin could copy 1 MiB of values for each page, though a writer may have 8 MiB in flight.

**Fix.** Values draw on the same 8 MiB of the reserve as a rejoin's states, counted over all its pages. Several nodes can together have more in flight, which is [still open](many-writers-strand-full-disks.md).
