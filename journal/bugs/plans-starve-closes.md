# With all five replicas on one core, up to two fifths of 10,000 closes are late

- State: seen
- Harm: money
- Found by: a review
- Test: none for what is left. For the mended part, `replicas_that_can_send_a_third_more_than_blocks_take_have_every_close_in_time` and `a_sender_that_is_getting_on_has_one_helper_in_the_last_block` in `crates/claims/tests/chain/hurried.rs`, and `planning_takes_no_more_work_with_more_claims` in `crates/claims/src/broadcaster/pace.rs`

**How it showed.** With five replicas on one core, 10,000 closes missed their six blocks, although the core was enough for the signing.

**A first cause.** A plan goes through every claim and coin, which took longer than the 20 ms between plans. Only 64 claims were sent for each.

**Mended.** The pause grows with the number of claims, and is four times as long while the last plan has work left. A block, a new rate or a new penalty ends it. In between, a short pass gives penalties and evicted claims their turns. The status is paced likewise.

**The rest.** On one core, still only 6,493 confirmed in seven blocks that were 5 s apart. Plans took 4% of it. With no updates the last freeze took 5.4 s, and with 300 a second it took 37.7, while a quarter of the children that were sent were refused.

**Tried.** [Freezes go ahead of updates, and much of the work is gone](../closes-before-updates.md). That made this scene worse. On one core of a calm EPYC, with 300 updates a second and blocks 5 s apart, in alternating runs:

| build | closes confirmed in seven blocks | blocks | last freeze | fees over the least |
| --- | --- | --- | --- | --- |
| 0.6.0 | all, three times | 5, 6 and 7 | 8.9 to 13.1 s | 1.23 to 1.25 |
| with those changes | all, 6,156 on a noisy host, and 9,913 | 7 or more | 8.7 to 12.6 s | 1.31 to 1.37 |

The cause is not traced. Those builds had [only 1.9 blocks of closes out](../room-in-blocks.md), but without that limit three more runs confirmed all, 8,672 and 8,784 in seven blocks, with the last freeze after 13 to 16 s.
