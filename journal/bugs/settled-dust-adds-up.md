# Small payments that are long settled add up against the fee limit, which closes the channel

- State: fixed
- Harm: stops
- Found by: an independent tester of the core protocol
- Test: `test_dust_that_is_long_settled_does_not_count_as_fee` in `testing/faults/tests/test_admission_fees.py`

**How it showed.** Beside a high fee of the peer's own, the 167th payment of 400 sat was refused.

**Cause.** Our part of the fee fell again only to the whole fee.

**Fix.** Our commitment's part now follows from the peer's, and an HTLC that either commitment lists is credited when it leaves.
One that both trim cannot be, since a funder that lowers its fee looks the same. Those are declined from three quarters of the limit, on the peer's commitment, where the node can take them back.

**Cost.** While the peer's own fee is over the limit, payments that both sides trim can be declined though none is pending, and a node that cannot take them back closes the channel at the limit.
Of 60,000 random histories with a limit of 30,000 sat and peers' fees of up to 20 times that, 8 still had a step refused that could not be taken back.

**Since.** That mechanism has gone: the node [declares its part of the fee](../fee-share.md).
