# Paying an invoice whose label has a raw tab aborted Core Lightning, again at every start

- State: fixed
- Harm: stops
- Found by: a tester of the connectors
- Test: `no_label_makes_a_hook_fail` in `crates/cln/tests/scripted/starts.rs`

**How it showed.** `lightningd` ended with "returned non-result response", and each start replayed the payment.

**Cause.** [An earlier fix](cln-label-stops-every-hook.md) answers a call that it cannot read as one with no parameters. The hook `invoice_payment` then gave an error, which the node takes as fatal.

**Fix.** Raw control characters are read as spaces, so the preimage is saved too. No hook answers with an error.
