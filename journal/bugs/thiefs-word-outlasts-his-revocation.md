# A replica that booted without its disk took `replace` or `attest` from a revoked certificate

- State: fixed
- Harm: security
- Found by: a tester
- Test: `test_a_store_that_has_forgotten_a_revocation_takes_no_word_from_the_thief` in `testing/faults/tests/test_certificates.py`

**How it showed.** After a blackout two machines with unmounted disks booted first, and took a thief's `replace`. Their peers then told them of the revocation, but the cluster resumed without the two real disks.

**Cause.** Revocations lie in the data folder, so the very stores that these words are for have forgotten them. Other orders wait for a majority of links, but these two did not.

**Fix.** A replica takes either word only while it is linked with all four peers, or with as many trusted ones as its rejoin needs. A link has carried every revocation that its other end knows. No rejoin could end beside fewer, so the cluster resumes no later. The command waits 10 s for those links, and then says why it failed.

**Why not void the word afterwards,** as was proposed. By then the replica has taken a new life and given pages that say that it is replaced, and a peer may hold such a page.

**What stays.** `admit` is still taken from a certificate that the successor does not know to be revoked. After all five have moved it reaches no peer before that word, so the same rule would stop it for good. It lets in only a process that runs with a replica's own bundle, and vouches for no store.

**A first version** counted a peer as trusted before its first pong, as the protocol's timers do. The test showed that once, on a crowded machine.
