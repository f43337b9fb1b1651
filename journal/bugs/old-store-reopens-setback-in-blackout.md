# After a blackout, one old store made the four sound ones count as lost

- State: fixed
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: `nor_does_one_make_the_other_four_count_as_lost_after_a_blackout` in `crates/quorum/tests/protocol/setbacks.rs`

**How it showed.** The cluster had been behind, and had recovered. After a later blackout, one replica started on a copy from that time. `status` asked for `replace` on the four others, and on all five once the real disk was back.

**Cause.** [The earlier fix](old-store-reopens-setback.md) needs trusted peers. With none, the four took up the old setback, and each took itself for a store that returns in place of a stand-in.

**Fix.** A store that has seen a setback end does not count as lost on a doubted peer's word. The setback still opens, since the copy may be a true stand-in, and ends as soon as the five are compared. That needed one more change: the copy gave the setback a new name, which forgot the four. It no longer does so if they have ranked it anew.

**Cost.** A copy from a time when some stores had already returned must still start that count again, and then [the cluster stays behind](blackout-forgets-returned-stores.md).
