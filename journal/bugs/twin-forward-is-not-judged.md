# A forward that replaces its failed twin passes every check

- State: open
- Harm: wrong answer
- Found by: a tester of the clients
- Test: `faults/tests/open/test_twin_forward_is_not_judged.py`

**How it showed.** `MayForward` refused the second part as `CAUSE_FORWARD_INCOMING_CLOSED`. The step that dropped the first part and offered the second, of 1,000,000 sat, was signed. No money was lost. It takes two equal parts of a payment, of which the next peer fails the first, and an incoming channel that closes.

**Cause.** New offers are found by comparing only the peer's last two commitments (crates/policy/src/ledger.rs), so a removal hides an equal addition. `ChainUnknown`, `FeeWallet` and padding rest on the same list.

**Left to try.** When a commitment of ours drops an offered HTLC, stop counting it as present in the peer's.
