# A saved preimage can reach another node's channel on one replica only, and be lost with it

- State: open
- Harm: money
- Found by: a tester of the fixes
- Test: `nor_do_two_that_lack_its_part_at_another_node` in `crates/consensus/tests/protocol/preimages.rs`

**How it showed.** Two nodes each got a part of one payment. A zone missed one part and was cut from its peers, and another zone was down while the other node saved the preimage and settled. The fifth replica and both nodes then stayed down, and the payer took back 2,000,000 sat. Release 0.5.0 has it too.

**Cause.** [The three that save a preimage](shared-preimage-on-one-disk.md) must agree only on the saving node's channels.

**Not tried.** If they had to agree on every node's, a neighbour that knows the hash could hold the save up for ever, by adding and failing HTLCs.

**Left to try.** A replica drops no preimage until it is current as of its arrival.
