# One added node could make every replaced store stay doubted

- State: fixed
- Harm: security
- Found by: a tester of the core
- Test: `preimages_of_junk_tails_are_bounded_and_keep_out_none_that_is_needed` in `crates/consensus/tests/protocol/hostile_nodes.rs`

**How it showed.** A node sent invalid updates, and 20 MB of preimages for their HTLCs. An empty store beside four trusted peers then never got a channel back.

**Cause.** A preimage passes against an unchecked tail, and outlasts it. An answer to a fetch was bounded by its HTLCs alone, so it outgrew a frame and was dropped each time.

**Fix.** An answer counts its records' bytes. A record takes 2,048 preimages beyond the count of its saved or chosen HTLCs, whether they are sent or shared. Past that it takes only those that such an HTLC needs, and every revocation. A merge has no cap, or replicas would differ for good.

The same reading closed other doors:

- A node could send the fact that keeps preimages for ever, or have a full disk make one, even for an unknown channel. The first is refused, and a full disk must now have heard of that state from a peer.
- A tombstone kept every preimage that it could not place. A frozen record has missed nothing, so it passes on only those of offered HTLCs.
- A list of receipts or of hashes was bounded only by the frame.

**Cost.** A full replica that is behind awaits a peer's listing before it counts towards saving a preimage.
