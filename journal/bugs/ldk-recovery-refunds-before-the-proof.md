# An LDK recovery on a restored cluster can refund an HTLC that it has since forwarded over a guarded channel, if the payer reconnects before any proof

- State: open
- Harm: money
- Found by: an independent tester of the fixes
- Test: `a_waiting_forward_is_not_refunded_before_a_guarded_proof` in `crates/ldk/tests/node/recoveries.rs`

**How it showed.** An HTLC of 2,000,000 sat was waiting to be forwarded in the backup. The payer connected 10 s before the next peer, so LDK failed the HTLC. The next peer then claimed it on chain.

**Cause.** Only a proven loss held back the refund of a waiting HTLC.

**Tried.** Any channel in doubt now holds it back, at the cost of the incoming channel. That covers adopted channels, as `a_waiting_forward_is_not_refunded_while_a_channel_is_in_doubt` shows. A guarded channel is in no doubt before the first proof. Doubting those in every recovery has not been tried. Until then, let the payers connect last.
