# If only a lagging replica saw the peer claim an HTLC, the cluster stored the claim and lost the preimage

- State: fixed
- Harm: wrong answer
- Found by: the simulator, in 1 of 10,000 seeds with `--answers` (19408)
- Test: `a_claim_that_only_a_lagging_replica_saw_reaches_the_others_with_its_preimage` in `crates/consensus/tests/protocol/preimages.rs`

**How it showed.** A replica on an old disk, whose record ended before an HTLC that we offered, saw the peer claim that HTLC and told the node. No other replica saw the claim before it was undone, and that one lost its disk again. All five then held the HTLC as claimed, none had its preimage, and our timeout took it back. A node that had missed the one event would have read it as neither paid nor failed.

**Cause.** The claim was stored at once, and spread. The preimage was stored only on records that list its hash, and waited in the watcher's memory until this one did.

**Fix.** A record that is not frozen, and so may lag, keeps the preimage that its channel's close has shown, as one on a full disk already did. No record drops a preimage whose claim it holds.
