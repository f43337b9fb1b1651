# The seeded simulator

The protocol had 24 directed tests, each an order of events that somebody had thought of. The simulator was
to find the others, at no more than 150 ms of CPU a seed so that a million seeds stay affordable. All times
here are from a machine that was busy with other work.

## What the oracle trusts

The plain choice is to check what clients are told. That misses a secret which three replicas have given
away in messages that the client happened not to get. So the oracle collects every share as it is sent, and
tries the real `open` on every three, paying no heed to stamps or vectors. It also follows what each disk has
flushed, and requires three holders at every instant. That made it sharp: answering before the flush fails
at seed 0, with no crash needed. The price is that some rules (stamps on disk, a page after its vector's
flush) are steps in the safety argument and not promises, and would have to change with the protocol.

Real signatures cost about 1 ms an update. A fake signer was not needed: a seed took 36 ms at first, and
56 ms with a chain in a quarter of them.

## Bugs found

None lets a revoked state be signed. Each now has a directed test.

| bug | how often | fix |
| --- | --- | --- |
| A close was answered "refused, and nothing changed", while a copy sent to a slower replica went on to freeze the channel. | 19 of 5,000 seeds | A refusal needs every replica that was asked to have declined, and none to have sealed for it. Otherwise the outcome is unknown. |
| A new cluster could wait for ever. A blank replica was trusted for one busy channel and took its opening, and three blank stores beside a channel look like three lost disks. | 10 of 5,000 | No page of busy channels counts while three stores are blank. |
| A channel was sealed on an opening that was never saved, and the only copy was lost. The freeze was tried for ever. | 2 of 5,000 | Three seals with no state prove that nothing was or can be saved, so it becomes a tombstone. |
| A true preimage was refused as invalid. A doubted replica judged it on old data and was trusted by the time it answered. Two others were merely behind. | 1 of 30,000 | Trust counts as of when the facts were taken. |

Two more were found by reading the code beside the model, and fixed with these: a replica that slept before
its turn froze a channel for a reason long gone, and a writer could offer a second update for the place of
one that it gave up at a seal.

## False alarms

Each was a mistake in the simulator, and was traced to its cause before anything changed.

- A failed write at the very instant the storm ended counted as a sound disk failing.
- "A minority broadcasts nothing" (10 of 20,000) took a commitment's confirmation for the cause of sending
  that same commitment with its child.
- "A buried channel is pruned" (1) stopped mining while a penalty that was not owed sat in the mempool. The
  replica had a revocation that the node was never told was saved.
- "A majority finishes all work" (1): the fake node skipped half of a state, and was rightly refused.
- "The coins add up" (1) allowed a penalty no change, after penalties began to draw on the fee wallet. It now
  allows back at most what the wallet put in.

## What a million seeds found in the protocol

20,000 seeds had passed. The first million, on 128 cores in 7 minutes, failed 21. None signed a revoked state.

| seeds | rule | cause | change |
| --- | --- | --- | --- |
| 10, such as 339809 | history is whole | A copy takes its snapshot, and reads history later on a worker. The channel was pruned in between, so the peer got a state with rows missing. The race had been seen on paper and waved through, since the channel is finished by then. | An answer that read history goes back through the replica, which sends the tombstone instead. |
| 83664, 192053 | refused changes nothing | The job that signs a cooperative close was dropped, and that was answered as a refusal, though the channel was frozen. | It is answered as "ask again". |
| 533830 | a majority finishes all work | The simulated node's fault. After a twin had signed an older number again, it took that for the newest, and the cluster rightly refused it for ever. | The node resumes from the highest number saved. |

The other eight are below. The second million, with these three changes, failed nine, all on the
two rules of the next section, and those pass with its changes too.

The third million passed. The fourth, after a one-line change to who sends, failed seed 428310 on "every
broadcast is valid". A stale replica held a refused update with the same commitment as the frozen state and one
bad signature, and built an HTLC transaction from it. Our own commitment is now matched against checked states
alone. The fifth, at f9640f8, passed. A clean million is evidence and no more: any change deals new seeds.

## What a million seeds found on the chain

Eight seeds broke "the coins add up" or "claims in time". None was a fault of the claims engine, which was
the first guess. All eight pass on commit 70e1432 with only these changes to the checks.

| seeds | cause | change to the check |
| --- | --- | --- |
| 65849, 319524, 459289, 595418, 633254, 807432 | The run ended after four fixed jumps in height. A close that was allowed but not owed, such as an order that had ended unknown, began after the second. Its last output was still time-locked at the end: in 65849, until 732 at height 699. | The jumps repeat while anything is owed, at most once for each channel. Every claim is timed as before. |
| 319309 | A channel was frozen for a cooperative close, which allows 20 blocks. When an HTLC fell due, the 6 blocks for that were counted from the freeze, so they were over in the block that started them. | Both debts stand, each with its own limit, and none is timed from before it is valid. |
| 129092 | An opening reached two replicas. One freeze sealed the other three and left a tombstone. A rival froze the unsaved opening, and then copied the tombstone. The check wanted that commitment confirmed. | The check was right. It was loosened at first, and is strict again now that [the tombstone is voted on](closing.md). |

## What it missed at first

With those fixed it looked finished. But 16 of 72 mutants survived 2,000 seeds, and
several more were "caught" only by a false alarm.

| guess or gap | what showed it | change |
| --- | --- | --- |
| Cuts acted when a message was sent. | A fault aimed at a share could not hold back the same update's other copies, so shares that ignore the vector survived. | Cuts act on arrival. Caught at seed 188. |
| "Three disks hold it" was enough for rejoins. | It bites only when exactly three do. A rejoin that stops after one page survived. | A rejoin must end with all that was saved when it began. Seed 0. |
| Losing 45% of a round's messages would leave rival tails. | Taking any tail, copying a lower stamp and keeping the lowest choice all survived 3,000 seeds. | Each round reaches a random three, or fewer if it writes. With focused seeds and the next row: seeds 114, 131 and 103. |
| Restarting the node often would give rival updates. | The log showed 40 nodes in a row sending the same opening. | A restarted node mostly keeps what was saved. Saves beside a rival tail rose from 15 to 49 in 3,000 seeds. |
| The counterparty would race penalties by chance. | A second stage was owed a penalty in 3 of 2,000 seeds. | It sends them right after the cheat confirms, and chain seeds have more HTLCs: 415 of 20,000. |
| Coverage, once had, stays. | Pages grew from 1,024 to 8,192 channels, and no rejoin had a second page any more. Nothing failed. | The tombstones follow the constant, and the fixed seeds require the path. |

A few windows are still too narrow or too large for it, and only directed tests hold those rules. The table
in [mutants.md](mutants.md) names them.

The mutants found gaps in the directed tests too. No test minded a vote under a lower ballot, a certificate
attached to another state, or a writer that does not read again under a new epoch, and the simulator needed
3,000 to 12,000 seeds for each. All three have tests now.

## Three failures at b12e5a8

A million seeds had two failures, and one run of the tests a third.

**Seed 531313 found a way to lose an HTLC, and I explained it away.** The saved state had an HTLC that was due. A later update
without it was never saved, but catching up had copied it to all five, and nothing closed. I argued that any freeze would choose
that tail, and changed the oracle (d23481b). A review of that change showed the hole: copies are not votes. A rival tail with a
higher stamp, on one replica that is away, replaces it on all the others when that replica returns. The HTLC is then back,
after its expiry. No seed had met that.

The oracle's rule is restored, and a tail no longer lifts a deadline. The price is a close for an HTLC that is gone, if the last
update's receipt was lost and the channel then stays idle. The oracle now allows that close, when the look showed the update
only as a tail. The replicas could avoid it by saving the tail again under a new stamp, but that would make them writers.

The review of that fix found the same hole once more: a revocation that came only in a tail still lifted the deadline of an HTLC
in their old commitment. Now only a fact does. It also measured the price. With the HTLCs of 3,000 channels removed in one second,
20 restarts of the client meanwhile, and no update afterwards, four plays closed 8, 70, 33 and 5 channels.
[Lost receipts](lost-receipts.md) has the cure.

In the other two the product was right.

| failure | what had happened | the check now |
| --- | --- | --- |
| Seed 245322: history is not whole | The last look compared a flushed record with the store's live history, 4 ms after a pruning and before its flush. | Waits until every pruning is flushed. |
| The `old-disk` replay: something was saved while the cluster should wait | The record was not kept, but the trace has an update 1 ms before the kills. With the old disk's start delayed, 15 runs of 16 showed such updates, and no later one: three had flushed them, and a replica that came back made the check. | Excuses only updates that were due before the first of those kills. Its window used to end at whichever fault came next, which left it empty in 3 runs of 12. It now lasts until an awaited replica starts. |

## Five failures at f2a9079

Any change deals new seeds, and this million failed five, each in its own way. All five were faults of the product, in code that had passed
earlier millions. Each has a directed test, and the million at b2773e7 passed. My first test of the repeated refusal also passed
without the fix, which its mutant showed.

| seed | what happened | fix |
| --- | --- | --- |
| 146136 | **A saved preimage was left on two disks.** A replica two states behind took it for an HTLC in a rival tail, and dropped it on copying the next state, which had no such HTLC. The state after that had one. A retried payment with the same hash does this with no rival. | Answers say how far each replica has come, and one that is behind does not count until it has caught up. A merge no longer filters the facts of the record that is ahead. |
| 569116 | **A cheat went unpunished.** They closed at an old commitment whose revocation the node had yet to save. It came after the channel was pruned, at 100 blocks, and their delay is 144. | The record stays until that delay is over. |
| 250687 | A close was refused, and then carried out. A repeated refusal had been taken for the answer to a later order. | No refusal from a replica that was asked twice says that nothing changed. |
| 876180 | A buried channel was pruned with a seal and no certificate, so *closing* rested on one tombstone. | Pruning waits for the freeze. |
| 390158 | The new rule for false alarms: blocks kept coming under a slow replica's look-ups, and it blamed the node. | That error is not counted. |

For the preimage I weighed three other ways. Sending the writer's own position fails for a cold channel, and a read first would cost
every such preimage a round trip. Keeping a preimage for a few more states only moves the hole. Never dropping one grows without bound.
The chosen way costs a second round only when a replica of the first three is behind.

A review found two faults in my first version of that. It overlooked a state that a replica holds only as a freeze's choice, and it sent
the whole batch again, so one channel failed the others' facts. Both have tests.

The oracle changed for seed 569116. It no longer owes anything for a fact that comes after a pruning. The review showed that this alone
was looser, so it now fails any pruning that comes while a revocation or a preimage could still be of use.

## The checks that had been loosened

Over one release, a check was loosened each time that it failed for a reason that seemed harmless. One of those reasons was a revoked state. Each was put back
and run, and is now as narrow as its one case.

| what was excused | with the check put back | now |
| --- | --- | --- |
| No run had a silently old disk beside two other bad ones | 82 of 1,532 seeds past the fault model failed | Drawn again, and aimed at the three holders of an update. Only three that all pass for good are left out. |
| Estimates were made exact for the calm | 12 of 139 seeds with a chain had a late claim. Eleven were sweeps and none a penalty. The nine that I looked at had every estimate at half the truth, or no rate at all | Wrong estimates stay. In those two cases, claims other than penalties are timed once the estimates are mended. |
| A call for fee coins, once claims held a fifth of the wallet | None of 3,605 seeds with a chain or 2,500 sieges failed | Not excused. |
| Any anchor child, in the rule for minorities | None of those 3,605 failed, and once 3 of 280,000 had | Only the child of a commitment that a reorg undid. |
| All missing history, once three disks had lacked some | None of 3,824 seeds past the fault model failed | Only rows that no whole disk held at that time. |
| A disk was old after any vote by its stand-in | None of those failed, and once 2 of a million had | Only after a vote by an old copy that had yet to rejoin. |
| A death in the calm, from a crash that struck in the storm | None of those failed | Not excused. The process stops when the storm ends. |
| The network never repeated an order to close | Seed 1641: an order was refused, and its copy sealed the channel | Repeated like any message. TLS never does that, so a copy counts as an order. |

## New seeds for 0.3.0

A million seeds from 10,000,000 ran at 2b81129 in sixteen shares, and twelve of the shares ran out of memory before they ended. At least 27 seeds had failed by then,
and 6 of 100,000 sieges. Each later run, on new seeds, found fewer and rarer kinds.

| seed | what had happened | the fix |
| --- | --- | --- |
| 13061220 | Two replicas each had a life that the other had not confirmed, and answered ping with ping. The network's duplicates made that grow until the memory was gone. I took the silent shares for slow ones for ten minutes. | A ping is answered by one at most every 10 ms. A seed fails once 200,000 events wait. |
| 10321904 | A step was reported saved because a freeze had chosen it, and the peer's revocation for it was refused as unknown. | The choice counts for a revocation. |
| siege 14099140 | A claim had spent 746,583 sat of its three coins. Announcing it again took a fourth at the same rate, which passed its limit. An HTLC of 1,000,000 sat was lost. | A contested claim keeps a twentieth of its coins. |
| 15393619 | Five evictions at the miner used up a commitment's room, and an HTLC of 5,000,000 sat was lost. | A commitment may spend 10% more of its HTLCs on announcements. |
| 15470062 | A leftover child kept the wallet's only coin from being split, and the split kept it from every claim. | A split that cannot get in gives its coin up. |
| 10948358, 10097607 | An HTLC waited for a split on a stale estimate, or had taken its coin while the miner held the split. | The split follows the blocks, and either may outbid the other. |
| 10106229, siege 12204353 | A claim came back as bytes that the nodes had announced before it was last replaced. | Its fee varies with the height. |
| 10513179 | With no rate known, a revoked HTLC was no longer announced after its fourth block. | It goes on for 40. Doing so for every penalty raised one on a balance from under 250,000 sat to 313,116. |
| siege 11084639 | A flood took a batch out of our nodes just after a block had passed it over, so it was not divided. | It is. |
| siege 11078232 | A replica paid 296,000 sat for an HTLC of 300,000 on a dear block that two cheap ones had followed. | Bids and quotes from before the last block raise no fee. |
| siege 11033574 | Losing a race to another replica counted as being outbid, and added a quarter. | It does not. |
| 10129669 | The richest late claim expired from the mempool for a moment, and a second borrowed the same budget. | It counts as late while it comes back. |
| 10331490 | An HTLC sat out six blocks that asked more than a lagging estimate. | It follows the cheapest of three. |
| 15120179 | A stale estimate of a small HTLC's sweep left it no room to be announced. | Once it has missed a block, the blocks price the sweep. |
| 10490524 | Two outages of 15 and 80 ms each hit a scan, and raised its alarm. | Timeouts must last 2 s. |

The fixes for 10948358, 10097607, 11033574, 10129669 and 15120179 have no directed test, and rest on the seeds.

In five cases a judge asked for what no replica could know or the docs do not promise, and was narrowed to leave out that case. None lost money.

| seed | the judge now |
| --- | --- |
| siege 11042834 | counts no chance in a block before which the peer lifted a pin that only the miner had. It still counts towards the ten blocks before a loss. |
| siege 14062276 | counts no chance for a penalty while all our nodes hold a rival that the miner has lost |
| 10701009 | lets a replacement pay for a further coin at the old rate, since nodes refuse a lower one |
| 13300197, 15099960 | makes a block wait for a freeze that has three votes and no certificate. After a storm that lost a fifth of all messages, the next replica waited over 6 s for a proposer that was away, and the calm mined 20 blocks meanwhile. |
| 13414456 | owes no close for an HTLC that a forgetful node signed again after its preimage was saved |

Siege 12218591 was not fixed. The preimage of a forward came four blocks before the incoming HTLC expired, and no node knew any rate. The HTLC's grace of 10 s outlasted a block
of 8.6 s, and the next two bids were too low.

The last run, at 39e76ce, still failed 3 of a million seeds and 2 of 100,000 sieges, which are [listed below](#the-runs-of-040-and-39e76ce). They are not fixed. In two, the cheapest of
three blocks trailed a rate that rose twice. I did not find the cause of the other three.

## The runs of 0.4.0 and 39e76ce

At 39e76ce, a million seeds, 100,000 sieges and 50,000 payers broke no rule about states, secrets or disks. Five missed a deadline or overpaid, [for causes that are mended](../journal/bugs/rare-seeds-miss-deadlines.md).
In those sieges the peer won 0.35% of the HTLCs' value, by attacks that left [no chance](../testing/sim/README.md#sieges).

These runs are of 0.4.0, or of the code just before it:

| run | at | seeds that fail | seeds that meet an open bug |
| --- | --- | --- | --- |
| `--from 700000000 --seeds 200000` | 9905501 | three, by [a fault of the judge](../journal/bugs/judge-owes-freeze-of-excluded-replica.md). They pass without it | 563 pay to outbid a cheater, 206 meet an unseen rival and 25 wait for a proof needlessly |
| the first 10,000 of those | 8a72436 | none | 17 pay to outbid a cheater, and 12 meet an unseen rival |
| `--sieges --from 511000000 --seeds 50000` | 80a14b5 to 6955f0f | none | 1,437 pay to outbid a cheater, 456 meet an unseen rival and 3 a dear pin |
| `--sieges --from 720000000 --seeds 10000` | 8a72436 | none | 277 pay to outbid a cheater, 93 meet an unseen rival, 1 a dear pin, and 2 cannot announce a claim again |
| `--payers --from 721000000 --seeds 5000` | 8a72436 | none | none |
