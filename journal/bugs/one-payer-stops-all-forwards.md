# On channels with the usual slots, one payer stopped everyone's forwards

- State: fixed
- Harm: stops
- Found by: a tester of the clients
- Test: `a_payer_with_the_usual_slots_leaves_room_for_another` in `crates/claims/tests/chain/books.rs`

**How it showed.** With 1,000,000 sat in the wallet, 32 held forwards from one channel had another channel's refused.

**Cause.** The rule that leaves room knew only commitments with over 50 HTLCs one way.

**Fix.** It applies from five, since a quarter of fewer is no room for a forward.

**Cost.** The writer indexes the received HTLCs of those commitments. The cluster knows no payer, so one that comes through many channels counts as many.

**The room leaves out free slots,** which admission counts for the next forward. With 3,000,000 sat, 16 held forwards of 12,000 sat had another channel's 500,000 declined and its 50,000 admitted. With 6,000,000 both passed. The large one and its slots take most of what the smaller wallet has to give, so keeping room for it would admit next to nothing else.
