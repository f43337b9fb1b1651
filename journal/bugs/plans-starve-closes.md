# The watcher planned without pause, so a mass close was late on short CPU

- State: fixed
- Harm: money
- Found by: a review
- Test: `planning_takes_no_more_work_with_more_claims` in `crates/claims/src/broadcaster/pace.rs`

**How it showed.** With five replicas on one core, 10,000 closes missed their six blocks, although the core was enough for the signing.

**Cause.** A plan goes through every claim and coin, which took longer than the 20 ms between plans. Only 64 claims were sent for each.

**Fix.** The pause grows with the number of claims, and is four times as long while the last plan has work left. A block, a new rate or a new penalty ends it. In between, a short pass gives penalties and evicted claims their turns. The status is paced likewise.

**What is left.** The watchers now take 7 of 30 core-seconds, but that scene is still late on a busy machine: with blocks 5 s apart, 7,300 to 9,739 of the closes confirmed in seven. With every core, all confirm in five. It has not been run on an idle machine.
