# A cooperative close that confirms despite an order to force it is called a theft after the sweep address changes

- State: fixed
- Harm: minor
- Found by: a reading of the code
- Test: `nor_is_one_that_confirms_long_before_the_deadline_of_an_order_that_forced_it` in `crates/claims/tests/chain/closes.rs`

**How it showed.** A cooperative close is forced by an order, and confirms all the same, over 6 blocks before both deadlines. If the sweep address changes within 100 blocks, replicas say that it matches no known state, and keep the channel and the alarm.

**Cause.** A forced seal does not say that it was once cooperative. Its deadline tells that apart from a freeze that a theft has caused only when it is near the spend.

**Tried.** Taking every spend with a cooperative close's amounts for one would prune a real theft and end its alarm.

**Fix.** The seal has a field that says whether the close was ever cooperative, and the guess from the deadline is gone. A seal that an earlier release forced is read as never cooperative, which errs towards the alarm.
