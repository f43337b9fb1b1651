# Our declared dust counts as the peer's kept excess, so a peer burns more than the fee limit

- State: open
- Harm: money
- Found by: a tester of the clients
- Test: `faults/tests/open/test_dust_counts_as_the_peers.py`

**How it showed.** The peer revoked a commitment that paid 100,000 sat over the limit, then spent 50,000 of that on trimmed HTLCs, which the node declared. Mining the commitment cost us 213,865 sat under a limit of 164,525. It takes a hostile funder; the extra loss is bounded by our declared dust.

**Cause.** `held` in crates/policy/src/ledger.rs counts our balance and HTLC outputs, but not our declared part of the fee.

**Left to try.** Where the peer funds, count a commitment's declared `own_fee_sat` as ours there.
