# Unfunded channels escape their limit once they are closed, and are never pruned if we have a balance in them

- State: open
- Harm: stops
- Found by: the documents, which admit it
- Test: `channels_that_were_never_funded_count_towards_the_limit_after_they_are_closed` in `crates/claims/tests/chain/fundings.rs`

**How it showed.** 30,000 of them cost each replica 6 s of CPU for each block.

**Cause.** Only open channels count towards `max_unfunded_channels` (`claims/src/tracker/funding.rs`). A closed one is kept because its funding may still confirm.

**Tried.** Nothing yet. Merely counting them would let one peer stop all inbound channels for good. They should cost nothing until a block shows their funding, or the operator needs a way to give them up.
