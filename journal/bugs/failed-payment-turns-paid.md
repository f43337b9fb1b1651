# A failed and refunded forward turns into "paid" when the retry succeeds through another node

- State: open
- Harm: wrong answer
- Found by: a tester of many nodes
- Test: `faults/tests/open/test_failed_payment_turns_paid.py`

**How it showed.** Paris got `HtlcFailed` and refunded, and the payer revoked. Once the first node saved the preimage, Paris got `Preimage` for the timed-out HTLC, and `Read` showed the preimage and no failure. It takes plain use: a silent peer, and a payer who retries the invoice.

**Cause.** The code in crates/consensus/src/hashes.rs count a commitment that a fact has revoked, until the channel's next step. So the refunded incoming HTLC takes the neighbour's preimage, Paris "holds" it, and :228 passes it to the offered HTLC.

**Left to try.** Give another node's preimage only to HTLCs in `unrevoked_commitments`. The same mistake is in `lacked_preimages` (crates/claims/src/tracker/channels.rs).
