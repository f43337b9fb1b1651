# A saved preimage can reach another node's channel on one replica only, and be lost with it

- State: fixed
- Harm: money
- Found by: a tester of the fixes
- Test: `a_neighbours_part_neither_gets_a_preimage_nor_holds_it_up` in `crates/consensus/tests/protocol/preimages.rs`

**How it showed.** Two nodes each got a part of one payment. A zone missed one part and was cut from its peers, and another zone was down while the other node saved the preimage and settled. The fifth replica and both nodes then stayed down, and the payer took back 2,000,000 sat. Release 0.5.0 has it too.

**Cause.** [The three that save a preimage](shared-preimage-on-one-disk.md) must agree only on the saving node's channels.

**Fix.** Each replica also names a digest of other nodes' channels with the hash (`writer/src/receivers.rs`). A neighbour could keep those from ever agreeing, by adding and failing HTLCs.
So three also count if each has caught up with two trusted peers since the preimage first reached it. Its answers give both times by its own clock.

Keeping each preimage until the replica has caught up was rejected: it would have to outlast a restart, which takes a stored mark for every payment.

**Cost.** 33 more bytes in the answer to a preimage. A save waits for one catch-up, about 0.1 s, while a neighbour's HTLC with that hash is on its way, or is on over 1,024 channels.

That fix has gone with its cause: [a preimage now stays with its node](../outcomes.md#a-preimage-stays-with-its-node).
