# A commitment that also settles an HTLC can move more of our money into its fee than the limit

- State: open
- Harm: money
- Found by: the core protocol
- Test: `test_a_settled_htlc_hides_no_money_of_ours_in_the_fee` in `faults/tests/test_admission_fees.py`

**How it showed.** Eight such rounds gave a miner 1,600,000 sat of ours, where the limit was 240,500.

**Cause.** Our part of a fee grows only by the net fall of our balance, which the settled HTLC cancels (`channel/src/ledger.rs`).

**Tried.** Nothing yet. Received HTLCs that a commitment drops should count as settled.
