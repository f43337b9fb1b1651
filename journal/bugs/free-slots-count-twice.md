# Each forward pays for its channels' free slots again

- State: open
- Harm: minor
- Found by: a tester
- Test: `forwards_on_the_same_channels_pay_once_for_their_free_slots` in `crates/claims/tests/chain/room.rs`

**How it shows.** A wallet of 2,500,000 sat admits one forward of 1,000,000 on two channels, where the manual asks 1,706,250 for five.

**Cause.** The writer adds a forward's whole price, with both closes and their free slots, to a measure that counts those already.

**Tried.** Nothing yet.

**Next.** Charge the rise in the two channels' need. The writer knows the onward channel, but finds the incoming one only if that has over four HTLCs.
