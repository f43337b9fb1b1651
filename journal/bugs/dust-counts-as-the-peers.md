# Our declared dust counts as the peer's kept excess, so a peer burns more than the fee limit

- State: fixed
- Harm: money
- Found by: a tester of the clients
- Test: `a_peers_own_fee_is_saved_and_then_bounds_what_it_may_pay_us_for_good` in `crates/consensus/tests/protocol/fee_limit.rs`

**How it showed.** The peer revoked a commitment that paid 100,000 sat over the limit, then spent 50,000 of that on trimmed HTLCs, which the node declared. Mining the commitment cost us 213,865 sat under a limit of 164,525. It takes a hostile funder; the extra loss is bounded by our declared dust.

**Cause.** `held` in crates/policy/src/ledger.rs counts our balance and HTLC outputs, but not our declared part of the fee.

**Fix.** A commitment's declared `own_fee_sat` counts as ours there, whoever funds.

**Cost.** A peer that has gone over the limit must keep that much more on its side.
