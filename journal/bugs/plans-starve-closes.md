# With all five replicas on one core, a third of 10,000 closes are late

- State: open
- Harm: money
- Found by: a review
- Test: `replicas_that_can_send_a_third_more_than_blocks_take_have_every_close_in_time` in `crates/claims/tests/chain/hurried.rs`, and `planning_takes_no_more_work_with_more_claims` in `crates/claims/src/broadcaster/pace.rs`

**How it showed.** With five replicas on one core, 10,000 closes missed their six blocks, although the core was enough for the signing.

**A first cause.** A plan goes through every claim and coin, which took longer than the 20 ms between plans. Only 64 claims were sent for each.

**Mended.** The pause grows with the number of claims, and is four times as long while the last plan has work left. A block, a new rate or a new penalty ends it. In between, a short pass gives penalties and evicted claims their turns. The status is paced likewise.

**What is left.** On one core of an idle machine, only 6,493 of the closes confirm in seven blocks that are 5 s apart. With every core, all confirm in five.

It seems to be a want of speed, and not of order: in simulated time, replicas that can send only 600 closes a second have all 10,000 in five blocks. The real run has not been profiled again.
Simulated time cannot show a busy core, so the expected failure counts work that could be saved. After each block, all five replicas read every waiting close back from their mempools.
