# With all five replicas on one core, up to two fifths of 10,000 closes were late

- State: fixed
- Harm: money
- Found by: a review
- Test: `slow_replicas_fill_the_next_block_before_they_raise_closes_that_have_time`, `replicas_that_can_send_a_third_more_than_blocks_take_have_every_close_in_time` and `a_sender_that_is_getting_on_has_one_helper_in_the_last_block` in `crates/claims/tests/chain/hurried.rs`, `a_long_round_of_the_watcher_counts_with_any_number_of_connections` in `crates/replica/src/right_of_way.rs`, and `planning_takes_no_more_work_with_more_claims` in `crates/claims/src/broadcaster/pace.rs`

**How it showed.** With five replicas on one core, 10,000 closes missed their six blocks, although the core was enough for the signing.

**A first cause.** A plan goes through every claim and coin, which took longer than the 20 ms between plans. Only 64 claims were sent for each.

**Mended.** The pause grows with the number of claims, and is four times as long while the last plan has work left. A block, a new rate or a new penalty ends it. In between, a short pass gives penalties and evicted claims their turns. The status is paced likewise.

**The rest.** On one core, still only 6,493 confirmed in seven blocks that were 5 s apart. Plans took 4% of it. With no updates the last freeze took 5.4 s, and with 300 a second it took 37.7, while a quarter of the children that were sent were refused.

**Two more causes.** Updates gave way to closes only among 128 or more connections. With few nodes they kept all that they asked for, and each watcher, which every close passes through several times, got 4 to 5% of the core. And closes that were out were raised before those with a later deadline were sent at all, while blocks had room.

**Fix.** Updates' signatures also give way while a mass close does not fill the next block and the watcher's rounds are long. A first bid goes before a premium that has two blocks to spare. [The profile and the runs](../closes-before-updates.md#five-replicas-on-one-core) are in the journal.

**What it still takes.** Freezing and sending a close costs the five replicas about 1.5 ms in all, so 10,000 take 15 s of one core. They are late if six blocks come in less. With blocks of ten minutes that is under 0.5% of a core.
