# Small payments that are long settled add up against the fee limit, which closes the channel

- State: open
- Harm: stops
- Found by: the core protocol
- Test: `test_dust_that_is_long_settled_does_not_count_as_fee` in `faults/tests/test_admission_fees.py`

**How it showed.** Beside a high fee of the peer's own, the 167th payment of 400 sat was refused.

**Cause.** Our part of the fee falls again only to the whole fee (`channel/src/ledger.rs`).

**Tried.** Nothing yet. Our commitment's part should be capped by what theirs shows.
