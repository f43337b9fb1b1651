# A replica whose broadcasts hung delayed each rise of a fee by a block

- State: fixed
- Harm: late penalty
- Found by: a reading of the code
- Test: `a_sender_whose_broadcasts_hang_makes_no_penalty_late` in `crates/claims/tests/chain/slowness.rs`

**How it showed.** A penalty's sender got no answer to its broadcast, and fees rose twice. The penalty missed its third block.

**Cause.** A sender told the others that it was busy for as long as its call was out, which may be ten minutes. They then waited for the next block before each new bid.

**Fix.** It stops saying so once none of its surveys and broadcasts has ended for 3 s (`claims/src/broadcaster/attempts.rs`).

**Cost.** Behind a very slow node, another replica may sign the same claim.
