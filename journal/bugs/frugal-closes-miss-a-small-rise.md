# With under two fee coins each, closes in their last chance could miss it after a rise of 12%

- State: fixed
- Harm: money
- Found by: a tester of the fee wallet
- Test: `closes_in_their_last_chance_outlast_a_small_rise` in `crates/claims/tests/chain/lost_bids.rs`, and the two after it

**How it showed.** After an outage, at 280 sat/vB, 13 to 36 of 70 HTLCs expired with 9,000,000 sat left. With 0.5.0 no close missed its block.

**Cause.** The fix of [another bug](first-split-misses-late-closes.md) drops the premium while coins are few, whatever they are worth.

**Fix.** Spare coins now count (`claims/src/plan/thrift.rs`). A close that has one pays up to its reservation. Each divides its coin so that it and its claim outlast the same rise, and several closes' change may serve one claim.

Neighbouring scenes then lost an HTLC in three more ways, in which a coin that the plan gave to one claim went elsewhere:

- The free coins lay with replicas other than the payer. It now borrows them.
- A claim kept a small coin beside a large one that would do alone. It now gives that back.
- A close that was already too late took a second coin. It now waits for the claims that have one block left.

**Cost.** Under flat fees, a wallet with almost no surplus can lose the claims that have no spare coin, which the change of many closes might have paid for.
