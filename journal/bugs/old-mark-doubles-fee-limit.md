# A fee mark of release 0.3.0 wipes out our part of a fee after the upgrade, so nearly twice the limit goes to a miner

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes for the fee limit
- Test: `an_old_mark_allows_no_more_once_the_limits_are_lowered` in `crates/consensus/tests/protocol/fee_limit.rs`

**How it showed.** Under 0.3.0 a peer's fee was once over the limit, and later 228,000 sat of ours were trimmed. After the upgrade as much again was admitted. It came with the fix of `restart-counts-peers-fee`, and was in no release.

**Cause.** A mark was believed for any fee over half the limit, and 0.3.0 had kept it true only for fees over the whole limit.

**Fix.** A new mark has a bit that says it is kept true for every fee, whatever the limits are set to later. One without it speaks only for a fee over the limit (`policy/src/ledger/mark.rs`).

**Cost.** A writer of 0.3.0 that meets such a mark counts the whole fee as ours, and does not keep the mark true for a later writer.

**Since.** That mechanism has gone: the node [declares its part of the fee](../fee-share.md).
