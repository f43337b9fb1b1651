# In an outage Core Lightning showed an invoice as paid, which was never collected if the node then died

- State: fixed
- Harm: money
- Found by: a tester of the latest fixes
- Test: `an_invoice_is_not_paid_in_an_outage` in `crates/cln/tests/scripted/preimages.rs`

**How it showed.** With three replicas down, 500,000 sat read as paid. The node died, and the HTLC expired unclaimed. 0.5.0 did not have this bug.

**Cause.** [An earlier fix](cln-declined-invoice-is-claimed.md) replaced the hook `invoice_payment`, which waited for the cluster, with a notification.

**Fix.** The hook is back beside the notification. For an HTLC on a guarded channel it waits until a majority answers. It saves nothing, since another plugin can still decline.

**Cost.** One read for each such invoice. The loss is still possible if the majority goes between that answer and the save, and the node then dies for good. A later plugin that is slow in the same hook lengthens that moment.
