# A forward that replaces its failed twin passes every check

- State: fixed
- Harm: wrong answer
- Found by: a tester of the clients
- Test: `a_forward_that_takes_the_place_of_its_failed_twin_is_judged` in `crates/claims/tests/chain/forwards.rs`, and `testing/faults/tests/test_twin_forward_is_not_judged.py`

**How it showed.** `MayForward` refused the second part as `CAUSE_FORWARD_INCOMING_CLOSED`. The step that dropped the first part and offered the second, of 1,000,000 sat, was signed. No money was lost. It takes two equal parts of a payment, of which the next peer fails the first, and an incoming channel that closes.

**Cause.** New offers are found by comparing only the peer's last two commitments (crates/policy/src/ledger.rs), so a removal hides an equal addition. `ChainUnknown`, `FeeWallet` and padding rest on the same list.

**Fix.** An offered HTLC that our commitment has dropped no longer counts as present in the peer's. A new writer could not tell it from one that ours has yet to list, so the replicas keep its place with the saved state.

**Cost.** Saving a commitment of ours compares its HTLCs with the last one's once more, in the writer and in each replica.
