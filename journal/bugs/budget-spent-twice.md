# A replica's restart refills a channel's budget, so claims pay more than they save

- State: open
- Harm: money
- Found by: an independent tester of suspected losses
- Test: `test_a_restart_does_not_refill_a_channels_budget` in `faults/tests/test_chain_fees.py`

**How it showed.** An anchor child paid 384,750 sat. After one restart the HTLC claim paid 855,000 more, for an HTLC of 1,000,000.

**Cause.** Only a replica that read its block knows what the child paid (`claims/src/chronicle.rs`).

**Tried.** Nothing yet. A start should find what the channel has already spent.
