# A replica that woke just after its successor's acceptance made two reboots need `replace`

- State: fixed
- Harm: stops
- Found by: a test
- Test: `an_incumbent_that_wakes_just_after_the_acceptance_takes_no_life_that_would_need_the_word` in `crates/consensus/tests/protocol/moves.rs`

**How it showed.** `test_a_zone_that_reboots_before_a_successor_has_rejoined_comes_back_by_itself` failed once in 21 runs on a crowded machine. Its log has the paused incumbent waking 24 ms before the last peer's shell learnt of the move.

**Cause.** The acceptance vacates the incumbent's life, and every message carries that. A peer's shell drops the incumbent only at its next review, up to 100 ms later. In between, the incumbent heard that it was outlived, took a new life at once, and told that peer.
The successor then could not tell that nobody had voted in that life, so [the rule that spares it `replace`](zone-reboot-as-a-move-ends-needs-the-operator.md) did not apply. The log does not show lives, so this was staged on the virtual clock, where it fails every time. On real processes it did not recur in 16 runs without the fix and with slower reviews, so that this was the cause there is inferred.

**Fix.** A whole store whose life was vacated waits half a second before it takes another, in which a pong brings the roster. A superseded process goes on with no rejoin.

**Wrong guesses.** The [rests](../idle.md), which had just come in, and a power cut before the news was flushed.
