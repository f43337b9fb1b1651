# A payer's splice of its unguarded channel lifts Core Lightning's hold on its refund

- State: fixed
- Harm: wrong answer
- Found by: a tester of Core Lightning
- Test: `a_forward_whose_record_is_gone_holds_its_refund` in `crates/cln/tests/scripted/refunds.rs`

**How it showed.** The payer was refunded 500,000 sat while the guarded onward channel still offered them.

**Cause.** The forward's record was looked up by the channel's present short id, and a missing record cleared an HTLC of this connection.

**Fix.** The connector notes by itself that an HTLC's hash has been offered. From then on a missing record clears nothing, whatever has removed it.
