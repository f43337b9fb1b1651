# A commitment that was sent again with its HTLCs in another order counted as another commitment

- State: fixed
- Harm: minor
- Found by: an independent tester of other projects' bug reports
- Test: `the_order_of_a_commitments_htlcs_does_not_make_it_another` in `crates/consensus/tests/protocol/writers/tails.rs`

**How it showed.** A node that kept its HTLCs in a map got `TooManyVersions` after eight resends, and `Closing` for a step that the frozen state included.

**Cause.** Commitments were compared with their lists in order.

**Fix.** The writer gives a repeated commitment the order that it was saved with, and a frozen state is compared in any order. Digests and validity are as before.
