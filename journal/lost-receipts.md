# Lost receipts

## The problem

[A tail may not lift an HTLC's deadline](simulator.md#three-failures-at-b12e5a8), because a rival can replace it. Only a receipt
turned a tail into the saved state, and the writer sends that up to 5 ms after the save. If the node restarted in between and the
channel then stayed idle, the cluster force-closed it for an HTLC that was long gone. No coin was at risk, but the channel and the fees
were lost. The independent check showed it with a trace made for it. Both checkers had passed that trace, since they took the
counterparty's previous commitment as unrevoked until a second update followed.

## Options

| option | covers | verdict |
| --- | --- | --- |
| Flush or send the receipt before answering | everything | A second round trip for each update. Not built. |
| A new writer lists and saves every tail when it takes over | a restart | Misses a receipt that a live writer's stream or a blackout loses, and a tail that the listed replica has yet to copy. Not built. |
| Replicas remember which tails they voted for | a node that never returns | A new field on disk, with the vector of each vote, and useless once two voters are away. Not built. |
| Replicas save the tail again under a stamp of their own | everything | Unsafe: the live writer may have read the channel already, and its next update would replace a saved one. Not built. |
| **The writer keeps asking** which tails hold up a deadline | every loss, while some node runs | Built, in `7231fb2`. |
| **A look counts acceptances** | a node that never returns | Built, in the same commit. |

The last rests on one observation. A copied tail is no vote, but a replica that holds it, is unsealed and has promised no higher epoch
would give a share if the writer's message came again. So three such answers are a save that the network could have brought about anyway.
Putting them in the look's answers costs no round, and cannot delay a close that is needed. A round of its own after the look could
have: under steady traffic it would keep meeting tails that had just been settled.

Neither covered a node that takes over, dies within about a second and stays away until the HTLC is due. The replicas then close the
channel, which is the safe side. So they do if the node has resent the step before a tail that only a minority held: that tail is
never saved, and the node's HTLC is really there. The first gap has since been [closed](bugs/restarts-at-a-takeover-close.md).

## Results

`traces/lost-receipts.scenario` restarts the client 40 times while HTLCs are removed, and then mines past their expiries. One run each:

| size | closed before | closed after |
| --- | --- | --- |
| 600 removals | 8 | 0 |
| 6,000 removals, beside 3,000 updates/s | 9 | 0 |

## What I got wrong

- I thought that the look added no rule, since it only repeats an acceptance. The model says otherwise. It had let a writer give up on a
  valid update and offer another in the same epoch, and that was safe while only the writer could put shares together. With the look it
  loses a saved update in 13 steps. The real writer never did that, so `keep-until-saved` is now a named rule, with a search that needs it.
- The first plan had the writer remember what its read found. A read that missed a tail on a minority would then have left the writer
  sure of the old state, while catching up spread the tail to all five for good. A read that nobody waits for now leaves the channel cold.
- I first required that a replica had promised exactly the tail's epoch. Catching up copies no promise, so a replica that had missed the
  takeover spoiled the count, and a review closed the channel in 9 cases of 15. The model had hidden that by raising the promise itself.
  The replica now raises it, as the writer's message would have.
- Pages of 64 looked like 320 channels a poll, but the five replicas name the same ones. 1,024 lost receipts took 3.8 s. With 256 the test
  allows 1.1 s.

## Checks that changed

Each was reviewed by a model that had not written it, which weakened the product to see the check fail.

| check | change |
| --- | --- |
| The two tests that an unsaved step lifts no deadline | They failed, because their second node now saves the step, and the channel rightly stays open. That node now dies after taking over. The assertions are the same, and the mutant `tail-lifts-a-deadline` still fails them. |
| The simulator's oracle | An update also counts as saved once three replicas tell a look that they accept it. It takes their word: a mutant that lies is caught when a rival or a freeze contradicts it, and `doubted-tail-counts` only by a directed test. In the calm, every lost receipt must be made good. A close is now owed for an HTLC in their unrevoked commitment too, and not only in ours. |
| The trace checker | The state before the newest excuses a close for 10 s, and no longer for ever. At the small size the closes come sooner, so that scenario requires none at all. |
| The `third-crash` replay | It uses the same function as the blackout's, over the same window as before. |
