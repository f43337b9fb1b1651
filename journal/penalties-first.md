# Penalties first

A cheat must be punished within 3 blocks, also on a machine that has more work than time.

## The problem

Three scenarios play 101 cheats, one of them with 966 HTLCs, with blocks 1.25 s apart. On two cores `cheats_in_mass_close` took 4 or 5 blocks,
and with two busy loops beside it all three took 4 to 7. The first answer was to slow the blocks of one scenario (701de06), which is undone.

A profile of the three blocks was flat: no function had 3%, and the watcher, its tasks, the updates, the sockets and the simulated chain each had
a sixth. So the causes came from the chain's record, by asking what each penalty had waited for and what had been sent twice.

| in the product | evidence | change |
| --- | --- | --- |
| Every replica asked its node about each output of a close, though it had just read the block | The first penalty left 1.0 to 1.3 s after the block | The outputs of closes in the last 6 blocks are followed from the blocks |
| Penalties shared task slots, batches and all 8 connections with work that gives way to updates | By reading, and then a test for each | Slots and batches of their own, and 3 connections kept free |
| A close gave way to updates up to its deadline, and waited for its funding's turn among all look-ups | The same | Full priority in its last 2 blocks, and its look-up goes first |
| A look at a channel with a large update in flight waited for a check at low priority, once for each asker | One penalty left 8.6 s after its block | One thread at full priority, which checks a tail once |
| Each of a channel's penalties had a look of its own | Eight looks at a record of 200 kB, from each replica | Those that come during one look share the next |
| After a block, all four deputies signed what the sender was still sending | 239 of 544 penalties in one block were repeats | They step in one at a time, and look once more before they sign |

| in the rig | evidence | change |
| --- | --- | --- |
| The chain checked a transaction again for each node, and hashed every witness for each input | SHA-256 was its largest cost | One verdict for each input, on a copy with only that input's witness |
| Its checks queued for two threads | The cheater's 532 transactions waited 4 s | At least 16 threads |
| The player checked and signed a cheat's HTLCs before it mined | Late blocks then came 15 to 80 ms apart | It signs beside the miner, and leaves the check to the audit |
| Tests were built at `opt-level` 1 | Calls to iterators and comparisons all over the profile | Level 2 |

## What each step gained

Runs of the three scenarios that kept every promise, on virtual machines with 2 cores, whose speeds differ. Each row includes those above it.
The samples are small, so only the first and last rows differ beyond doubt.

| build | quiet | with two busy loops |
| --- | --- | --- |
| 0.3.0, with the fast blocks | 5 of 6 | 0 of 6 |
| no look-ups, own slots, deputies look again | 4 of 6 | 1 of 6 |
| level 2 | 6 of 6 | 1 of 6 |
| shared verdicts, deputies one at a time, polls answered with no thread | | 9 of 18 |
| rounds at full priority | | 5 of 18 |
| the player signs aside, 16 threads for scripts | 6 of 6 | 7 of 18 |
| one look for a channel's penalties | 18 of 18 | 18 of 27 |

## Penalties that were taken for pinned

The five-node scenario still failed, and the guess was that it lacked CPU time. The history of each late output said otherwise. In every failure on quiet cores, and in most
on busy ones, a good penalty had gone out less than 300 ms before the second block, and was still being relayed. That block took less than it paid, so it counted
as pinned and was divided. The first part replaced it at the miner, and the other parts came too late for the third block, which would have taken the whole.

So a block says nothing of a penalty that was sent in the 15 s before it, and in the later half of the time since the block before. The second condition keeps the defence
against pins when blocks come quickly. A penalty that was evicted, or already skipped once, has no such excuse, since a peer could otherwise keep it new.

These are runs of the five-node scenario beside two busy loops. Each row includes those above it, unless it says otherwise. Four runs shared each 8-core virtual machine.

| build | in time |
| --- | --- |
| as above | 5 of 16 |
| a block's preimages in one write, no quadratic search when telling of claims, a faster hex library, one call fewer for each block | 10 of 16 |
| a penalty on its way is not divided | 36 of 48 |
| the fee market is read every 160 ms, and not with each poll | 27 of 32 |
| deputies leave a sent penalty to the relay for 0.5 s | 45 of 48 |
| the third row, with one round for all penalties | 26 of 31 |

No row differs from the one above it beyond doubt, though the first and the fifth do. The preimages had held the watchers' threads for half a second after the second block. The one round is aimed at two failures in which
the channel with large updates in flight was punished seconds after all the others, since each of its rounds waited for three checks of 966 signatures. It changes no
safety rule that the model or the simulator checks: a majority still answers a round that began after the cause.

| with all of it, and before any | quiet | with two busy loops |
| --- | --- | --- |
| `mass_cheat` | 10 of 10, and 12 of 12 | 8 of 10, and 11 of 12 |
| `mass_cheat_five_nodes` | 10 of 10, and 9 of 12 | 9 of 10, and 3 of 12 |
| `cheats_in_mass_close` | 10 of 10, and 10 of 12 | 9 of 10, and 8 of 12 |

The earlier figures are from three machines, and the later from the slowest of them. All four later failures were on the one pair of cores that also took the disk's
interrupts for all four runs, a sixth of a core. The other busy pair passed 15 of 15.

## What failed, and what is left

- Checking scripts on each request's own thread ended the queue, but gave the miner one thread's share of a full machine, and its blocks came late.
- Letting a penalty join a look that was under way broke *a minority broadcasts nothing* in 2 of about 9,000 seeds, since the answers were older than the cheat.
  The last row was measured with that form.
- The guess that signing was the cost was wrong: 966 inputs take about 60 ms.
- Keeping late blocks apart would have passed more runs, but it changes the trace's timing, so it was not tried.
- Fewer hand-overs between threads gained nothing that showed: short time slices for the watcher and the chain, asking for the mempool and the estimates at once, and answering every query
  without a thread. With them 7 of 16 runs passed, and 10 of 16 without.
- The parts of a divided batch first began with no record of being skipped, so an echo just before a block excused them. One siege in 4,000 found that.
- If a sender dies within half a second of an echo and a block follows at once, its deputies know only the earlier fee, and divide a block later.
- On two cores the updates that go on meanwhile take half of the time there is. With two busy loops and any further load, some runs still miss a block.
