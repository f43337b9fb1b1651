# The cluster closes a channel to claim a payment that Core Lightning has declined

- State: fixed
- Harm: wrong answer
- Found by: a tester of Core Lightning
- Test: `only_an_invoice_that_the_node_has_settled_is_claimed` in `crates/cln/tests/scripted/preimages.rs`

**How it showed.** A later plugin rejected 500,000 sat while the payer was away. The cluster claimed them, and the invoice stayed unpaid.

**Cause.** The hook `invoice_payment` saved the preimage before the node had decided.

**Fix.** The notification of that name saves it instead of [the hook](cln-paid-invoice-is-never-collected.md), and each start saves the preimage of every paid invoice that has an HTLC pending. The fulfil still waits for the save.

**Cost.** A node that dies for good between marking an invoice paid and that save does not collect it.
