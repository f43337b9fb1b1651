# One payer can stop a short wallet's large forwards

- State: open
- Harm: minor
- Found by: a tester
- Test: `one_payers_small_forwards_leave_room_for_anothers_large_one` in `crates/claims/tests/chain/room.rs`

**How it shows.** With 2,500,000 sat, 35 held forwards of 12,000 sat have another channel's forward of 500,000 declined.

**Cause.** A crowded channel leaves a quarter of its price without free slots, and the other forward is priced with them.

**Tried.** Nothing yet.

**Next.** Have it leave room for one forward at its full price, where the wallet has room for two.
