# Judging a run from its record

## Problem

The checker must fail every wrong run and no right one, from times stamped by different processes, over as many as 50 million updates. Only the design below was built.

## Decisions

**Two notions of a majority.** "Three were connected at that instant" would blame a correct cluster: an update can gather its three answers one at a time, and a replica may send what it decided before a pause. So a save or a broadcast is wrong only if three replicas cannot have been asked and heard at any time since its cause. A deadline, the other way round, runs only while three are all directly connected.

**An allowance in running time.** A fixed grace after a fault would be too short for a replica paused for 30 s, and would excuse a penalty for a cheat that came after the fault. The allowance is 5 s of time in which the replica ran and reached the chain, and never reaches back past the cause.

**Every chain that stood.** Judging only the last chain would let a reorg erase a missed penalty. Cheats are also judged on the chain as it was before each reorg.

**"Could not fit" is computed from demand.** Full blocks prove nothing, since an earlier one may have been wasted. A late close is excused only if some run of blocks had more weight due than it could hold.

**The chain first, then one pass over the clients.** Transactions are few, and knowing them lets each client line be dropped once read. Lines may arrive out of order, because the player verifies on many threads. Up to 500,000 wait for the state before them.

**Scenarios, not traces, in the repository.** A full-size trace has 180,000 lines or more. A scenario has a few dozen at most, and gives both sizes.

## Three wrong accusations

Random traces showed the first version blaming a correct cluster in three ways. Each now has a test with both the excused case and the nearest one that still fails.

- It took a rejoin as instant, so five replicas that were up together for 100 ms counted as trusted. A replica now gets 2 s.
- It judged an unasked close by the last states only. After an outage, queued updates can settle an overdue HTLC between the decision and the seal.
- It demanded a penalty from a restored disk and two replicas that had missed the revocation. Excusing every majority with a lost disk would have been too kind, so it excuses only those with no member known to be up to date.

## Measured

A synthetic record of 50 million updates over 1,000,000 channels took 71 s of one core and 652 MiB, in a development build on a busy machine.

## Known gaps

- A channel's last secret is not chained when its number is even, since no later one derives it. The player checks every secret against its point.
- The record does not say which preimages we held, so any received HTLC within 18 blocks of its expiry excuses an unasked close.
- Balances are told from HTLCs by size, which holds for the channels that a trace can describe.
