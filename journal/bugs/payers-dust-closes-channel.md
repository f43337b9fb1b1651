# A payer's failed trimmed payments bound an honest peer's balance for good, and close its channel

- State: open
- Harm: stops
- Found by: a tester of the clients
- Test: `faults/tests/open/test_payers_dust_closes_channel.py`

**How it showed.** At 2 sat/vB, with GetSettings' limits, 50 payments of 4,999 sat failed. A later commitment that left the peer 50,000 sat was refused as `CAUSE_FEE_OVER_LIMIT`, which means a forced close. It takes a distant payer, and a peer with a dust limit of 5,000 sat, which the manual allows if the node caps dust at D.

**Cause.** A node cannot cap the dust that it receives, and all of it counts as the peer's dearest fee (crates/channel/src/fees.rs, crates/policy/src/ledger.rs).

**Left to try.** Make the bound on the peer's dust limit compulsory, and give it in GetSettings.
