# After a restore of whole images, a node's proof of the loss may not hold the other nodes' closes

- State: fixed
- Harm: revoked state
- Found by: a review
- Test: `after_images_of_different_ages_a_true_proof_holds_every_nodes_closes` in `crates/consensus/tests/protocol/nodes.rs`

**How it showed.** Only in a test, after a fault that is not covered. Three images were older than the other two. A node showed a secret that only the newer ones had reached, and then one that none had. While the second was being looked into, another node's ordered close froze at a revoked commitment. No release had this bug.

**Cause.** The rejoin answered the first proof. That counted as a suspicion which came to nothing, so for 10 s the node's proofs held only its own closes.

**Fix.** While a replica is doubted, and for a minute afterwards, every proof holds every close. The price is that a hostile node can delay closes for that minute, if three replicas have rejoined together.
