# If the fee limit is lowered with the upgrade from 0.3.0, one channel's fee can take both the old limit and the new

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes for the fee limit, by reading
- Test: `an_old_mark_allows_no_more_once_the_limits_are_lowered` in `crates/consensus/tests/protocol/fee_limit.rs`

**How it showed.** Under 0.3.0 a peer's fee was once over the limit, and later 200,000 sat of ours were trimmed. The limit was lowered to 190,000 before the channel's first step on this release, and 180,000 sat more were admitted.

**Cause.** Release 0.3.0 kept a mark true only for fees over its limit, and [such a mark](old-mark-doubles-fee-limit.md) does not say what that limit was.

**Tried.** Believing no such mark is worse. A peer's fee over the limit would then count as ours, which a channel may keep, so our dust could replace all of it. Believing it only above the default limit does the same to a cluster that always had a lower one.
A channel's first step on this release replaces the mark, so lower the limits only after that.

**Fix.** The node [declares its part of the fee](../fee-share.md), and nothing is inferred. An old mark's estimate is not read.
