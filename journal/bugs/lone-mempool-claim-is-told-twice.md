# A claim that only a cut-off replica saw in its mempool can be told as paid, and then as failed once our timeout has won

- State: limit
- Harm: wrong answer
- Found by: a developer, by reading
- Test: `a_claim_that_one_replica_alone_has_seen_is_told_twice_and_loses_nothing` in `crates/claims/tests/chain/outcomes.rs`

**How it would show.** One replica's Bitcoin node alone gets the peer's claim, and that replica tells the node the preimage. It reaches no other replica for six blocks, in which our timeout confirms instead. The others then tell the failure.

**The bound.** Both answers are true: the preimage was shown, and we have the money. The manual tells a node not to fail an HTLC upstream whose preimage it has. One that has forgotten it refunds its payer, and so ends where it began. The HTLC reads as paid once the replica is back.

**Why it stays.** Let the node be cut off with that replica, and its standby take over on the other side. Nothing has crossed, so the majority's run is the same as one in which nobody saw a claim, and there it must tell the failure. So the lone replica would have to wait for a majority before it tells the preimage. But it may be the only one ever to see it, and the payer takes the incoming HTLC back meanwhile, which loses money.

**What could narrow it.** A second reader noted that the same writer may hear both sides. It could carry the claim across, or hide the later failure. Neither was built. The first makes the replicas take a node's word for what the chain showed, and helps only while replicas that cannot reach each other for an hour all reach the node.
The second tells a node nothing that it lacks, since it holds the preimage. It would also hide the true failure of another part with that hash, because a `Preimage` names no expiry.

**Checked** by a second reader: silence loses only if the peer then keeps our timeout out, and confirms its claim after the refund. The replica cannot tell that run from this one, and if it dies, only a node that it has told can bring the preimage to the others. A failure that waited for all five would let one dead replica force every such incoming channel to close. The test stops replicas instead of cutting them off, and has no standby.
