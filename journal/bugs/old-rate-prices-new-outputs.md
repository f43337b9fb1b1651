# On a channel that we fund, new outputs are charged at a fee rate that we have lowered beside a payer's dust, which can close the channel

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes for the fee limit
- Test: `a_funders_outputs_are_not_priced_at_a_rate_that_it_has_lowered` in `crates/consensus/tests/protocol/fee_limit.rs`

**How it showed.** A payer had 30,000 sat of dust pending while our fee went from 100 to 50 sat/vB. The peer's 11th HTLC was refused as 67,700 sat under a limit of 66,666, when 37,700 were ours. It came with the fix of `settled-dust-hides-outputs`.

**Cause.** A fall of our rate is not credited, since received dust that is settled looks the same. New outputs are priced by our part of the fee, so at the old rate.

**Tried.** Undoing that fix lets a peer put our money in a fee without bound, which is worse than a close. Only a step that declares its fee rate could tell the two cases apart: an output at the new rate moves the fee and both balances just as one at the old rate does, beside dust that is settled.

**Fix.** The node [declares its part of the fee](../fee-share.md), and nothing is inferred.
