# The work of a mass cheat

On two cores, 101 cheats were sometimes [punished late](bugs/mass-cheat-late-on-slow-cores.md) when blocks came 1.25 s apart.

## The wrong guess

We took it that each replica signs every claim. Counts showed that they already sign in turn: in the three blocks, the sender for the channel of 966 HTLCs
signed about 3,100 inputs, and each other replica about 200. Signing and sending took 0.3 of 8 core-seconds.

## What decides it

The largest cheat is signed three times: at first, after the block that holds its second stages, and after a second block has borne out the rise in fees.
That last bid has 1.25 s, less 0.3 s of relay, for reading the block, the survey, the majority round, 966 signatures and the node's check of them.
The first in turn waits for no turn on that path, so it is late only for want of CPU.

## What each change gained

These are core-seconds from the cheats' block to the third after it, by `perf` at 999 Hz. The three debug builds ran side by side on a busy 32-core EPYC machine. Each figure is the median of three runs.

| | before | with the first two changes | with all three |
| --- | --- | --- | --- |
| the five watchers' own threads | 1.50 | 0.69 | 0.70 |
| their tasks and calls to the node | 1.27 | 1.28 | 1.33 |
| of that, signing and sending | 0.29 | 0.28 | 0.32 |
| the simulated chain and the player | 1.91 | 1.93 | 1.47 |
| all, with 200 updates a second | 8.05 | 7.23 | 6.89 |

1. **Preimages are saved together.** The second stages show hundreds for one channel, and saving each went through the channel's whole record. That took 0.16 s on every watcher, under the replica's lock,
   before it could answer that block. A hundred preimages now take 2 writes, where they took 200.
2. **A block ends no turn for a penalty that was just sent.** This saves nothing while the cores keep up. In one late run on two cores, three replicas had signed the largest cheat, with 2,076, 1,338 and 1,274 inputs, and the chain checked them all.
   The wait of 0.2 s for each place is unchanged, so a sender that fails costs what it did.
3. **The simulated chain checks an input without the others' witnesses.** libbitcoinconsensus parses and hashes the whole transaction for each input, which a node does once. The verdict is the same.

## On few cores

The replicas, the player and the chain shared the cores, by `taskset`, in debug builds. The machine was busy, so `nice -n -15` stood for free cores.

| scenario | cores | before | after |
| --- | --- | --- | --- |
| the quick mass cheat | 2, free | not run | late in 0 of 8 |
| the same | 2, shared at a load of 40 to 74 | late in 2 of 7 | late in 4 of 10, each time only for the largest cheat |
| `cheats-in-mass-close` | 2, free | late in 1 of 12 | late in 0 of 12 |
| the same, four runs | 1 | 83 to 162 closes and 5 to 49 cheats late | at most 1 close and 68 to 101 cheats late |

So the changes leave no room for other work on two cores. One core is too few either way, and there [closes that no longer give way](bugs/due-close-gives-way-to-updates.md) moved the lateness to the penalties.
All 300 closes then confirm with the cheats, and must be read beside them. The starved chain also mined that block up to 2 s late, and later ones as little as 0.1 s apart. Those two effects were not told apart.

## Whether a penalty outranks a close

This was checked by reading, and the run on one core was not repeated.

| step | what a penalty gets |
| --- | --- |
| reading a block | No precedence, since only the whole block shows a cheat. Suspects are then identified first. |
| surveys | The front of the queue and places of its own. A mass close pauses for its first bid, and [now for the later ones](bugs/closes-compete-with-a-penaltys-raise.md). |
| rounds | A window apart from the freezes, but shared in order with other claims and reviews. At most 512 of those are ahead of it. The window takes 256 plain channels or 11 full ones, so that is 2 to 47 round trips, and no block. |
| signing and sending | The first turn and places of its own. Up to 192 due closes that have begun run on beside it, at the same priority. |

## Left alone

- With more than 0.2 s of relay delay, the next in turn signs a copy of a penalty that its node still lacks. That is up to 2,400 more inputs here, or 0.16 core-seconds, and it covers a node that relays nothing.
- The others' surveys could ask about one output of each large transaction. All surveys together take 0.23 core-seconds of the replicas', so it was not tried.
- In a close of 10,000 channels with blocks 4 s apart, 552 of 22,406 inputs of claims were sent as copies, and planning took 2.2 core-seconds in 24 s. Neither is worth a change.
