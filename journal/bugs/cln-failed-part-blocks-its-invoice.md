# On Core Lightning, a part that failed while its payer was away blocks the invoice

- State: open
- Harm: stops
- Found by: a tester of Core Lightning
- Test: `a_failed_part_does_not_block_its_invoice` in `crates/cln/tests/scripted/preimages.rs`

**How it shows.** A peer sends half of an invoice's amount over a guarded channel, and goes down. The node times that part out, and the peer comes back and is refunded. Mine 30 blocks, so that the part has expired, with no further reconnect. Every payment of that invoice is now failed back with "it has expired, or leaves no blocks for a close and a claim". Other invoices are paid.

**Cause.** By reading: on a connection, `Relay::begin` in `crates/cln/src/signer/channeld.rs` notes every incoming HTLC, even one that is failed already. `channeld` removes that one with no order that the tap could see, so it stays noted until the next connection, and `may_settle` is asked about it. Forwards of that hash would be declined too, once the channel closes.

**Next.** Forget an incoming HTLC when its removal goes out to the peer.
