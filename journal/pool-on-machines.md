# The pool on separate machines, with the queues' rule

[The last trial](pool-at-scale.md) saved 53,000 updates a second only in overload. Writers have since learned to [go by the replicas' queues](crowd-queue.md). `testing/scale/machines` sets up, plays and meters each run.

## Questions that one machine cannot answer

1. **Do five 8-core hosts, with one card and one disk each, carry four cells at 20,000 a second, and where do their cores go?** Loopback makes packets cheap, and 32 cores cannot hold 40 of the hosts' and the players' too. It takes five hosts, a player for each cell, and a small machine for the chain and etcd.
2. **Does the rate that five hosts hold grow threefold on 15, and does it hold while a host or a zone loses power, or is replaced, and amid a mass close?** Five hosts have no standby. This is asked only once five hold their share, or their limit is known.
3. **Does the placer manage 100 cells?** Their 500 replicas use up one machine's thread ids. The five hosts of question 1 can show it, with no load.

The machines were virtual, with AMD EPYC processors. Their network is a tunnel through two programs on each machine, and other tenants took from 0.1 to 3 of a machine's 8 cores. A player had 83 nodes and 83,334 channels. Marks were left to the operator, and the durable witnesses shared the stores' disk.

## Five hosts, before the work on packets (e657a6da)

Each row is one play, with 15 to 20 s at each rate. Every answer was right. The p99 is in ms, for the best and the worst of the four players, and the worst was always one that lost over two cores to other tenants.

| set-up | 10,000 a second | 15,000 | 20,000 |
| --- | --- | --- | --- |
| four cells, eight workers each, stores on a loop device | 16 to 210 | 78 to 236 | 428 to 891 |
| four cells, two workers each, the plain disk | 21 to 909 | 81 to 746 | 532 to 6,987 |
| two cells, four workers each, the plain disk | 14 to 41 | 61 to 576 | 3,358 to 7,868 |

I expected two cells to share far more flushes than four. They saved 4% of the CPU.

| µs for an update on the hosts, in the first row | 5,000 | 10,000 | 15,000 | 20,000 |
| --- | --- | --- | --- | --- |
| workers | 721 | 713 | 703 | 725 |
| the threads that read | 676 | 507 | 350 | 224 |
| the tunnel | 1,031 | 606 | 407 | 296 |
| flushing, and the kernel's workers | 1,364 | 654 | 371 | 208 |
| the watcher | 131 | 106 | 107 | 108 |
| peers, the chain, copying and upkeep | 254 | 160 | 128 | 117 |
| **all** | 3,903 | 2,628 | 2,014 | 1,657 |
| packets in and out | 85 | 65 | 50 | 34 |

So packets and flushes fill whatever the signatures leave, and are shared only once updates queue. The hosts are two thirds busy at 10,000 a second.

## A hundred cells

Five hosts ran 100 replicas each. `pool bootstrap` founded all cells in 10 s, `pool status` took 0.09 s, and the placer used 2% of a core and etcd 5%. One host counted as silent for half a second during the start. No move was tried.
Each idle replica sent 700 packets a second and took 4.3% of a core, of which 2.7 went to its peers. With the tunnel, they filled five of each host's eight cores.

## Fewer packets and flushes, on slower hosts

The next hosts were Zen 4, and the same signatures cost 880 µs on them. A whole play of the old build and one of the new (2010080f) cost 2,125 and 2,158 µs an update at 15,000 a second, and the new one saved at most 16,100. Hosts differ too much for that, so seven designs then took turns of 5 s within one play, in a changing order. The switches are in "Throwaway: let seven designs of thrift and spacing take turns".
Each had three or four turns at each rate. The p99 is that of all four players in each turn, without its first second. One player and one host lost up to half their cores throughout.

| [three at once](packets.md) | [flushes spaced](flush-spacing.md) by up to | 9,000 a second: µs | packets | flushes | p99, ms | 13,000: µs | p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no | no | 2,844 | 54 | 1.5 | 380 to 649 | 2,383 | 223 to 1,747 |
| yes | no | 2,770 | 49 | 1.5 | 179 to 210 | 2,357 | 251 to 331 |
| no | 3 ms | 2,842 | 52 | 1.0 | 380 to 945 | 2,295 | 190 to 1,324 |
| **yes** | **3 ms** | 2,751 | 50 | 1.1 | 150 to 210 | 2,309 | 294 to 344 |
| with 15 ms more patience | 3 ms | 2,703 | 47 | 1.1 | 232 to 373 | 2,342 | 179 to 636 |
| the same | 6 ms, from a third of the cores on | 2,637 | 48 | 0.6 | 159 to 266 | 2,226 | 198 to 266 |
| no | the same | 2,702 | 53 | 0.6 | 176 to 873 | 2,284 | 172 to 437 |

**No design saves over 7% of the CPU, and the one that is kept saves 3%.** Asking three at once stays for another reason: it halves the tail, which is the starved player's. The other players' p99 is 40 to 100 ms at 9,000 under every design.
I guessed that the three missed their patience, but more of it saved only three packets. Wider spacing is not kept, since it would add up to 6 ms on calm machines for 4% of the CPU.

**These machines leave a p99 of 25 ms almost no room.** At 6,000 updates a second, on two of the hosts, opening a connection to another took 4 ms at the median and 15 at the p99. A flush took 0.7 and 4 to 5, and a sleep of 1 ms took 4 to 6 at the p99.

## Closes and power cuts

The first play had 10,000 closes and 100 cheats beside 8,000 updates a second, and **broke both deadlines**: 6,560 closes confirmed, and penalties took up to 6 blocks. The simulated chain shared four cores with that player, and lost two of them. It took 23 s for one block, and then mined five within 0.7 s.
With eight cores for the chain, and 6,000 updates a second from three players, blocks came every 5 s as they should. All closes confirmed in 5 blocks, and all cheats were punished in 2.

The first play went on to cut the power of a host, and then of a zone, which dropped their unflushed writes. Every answer was right, and all five were ready again afterwards. Its waits say nothing, since one player had under three of its eight cores.

## Ten hosts

Five hosts do not hold their share, so 15 were not run. What is left of question 2 is how long updates wait while a host or a zone loses power, and while a busy standby takes a dead host's replicas. That takes ten hosts, with eight cells and eight players.

It was one play of 280 s on Zen 4 hosts, with the code of 9b197bac, default settings and the stores on a loop device. `repair_after_s` was 20. 20,000 a second here load each host as 30,000 would load 15. All 4.9 million updates were saved, and every answer was right.

| | updates a second | p50, ms | p99 | the best and worst player's p99 | the longest wait, of the best and worst player |
| --- | --- | --- | --- | --- | --- |
| all up, 60 s | 10,000 | 11 | 86 | 30 to 141 | 56 to 344 |
| all up, 60 s | 20,000 | 15 | 111 | 33 to 241 | 103 to 1,003 |
| a host loses power, and returns after 5 s | 20,000 | 20 | 114 | 46 to 331 | 111 to 823 |
| a zone of four hosts is cut off, and loses power | 20,000 | 50 | 420 | 183 to 662 | 396 to 1,646 |
| it returns | 20,000 | 41 | 554 | 232 to 945 | 689 to 2,866 |
| a host is lost, and five replicas move | 20,000 | 36 | 232 | 88 to 351 | 272 to 1,433 |

**Every aim for the wait is missed.** The rate holds through each fault, where the last trial's nine hosts fell behind, and its longest wait for a zone was 19 s. All moves had ended when I looked, about 80 s after they began.
Other tenants took 0.2 to 1.8 cores of a host at 20,000 a second, and up to 5.2 at 10,000. The three players whose p99 was worst had each lost over two. An update cost the hosts 2,654 µs: 865 for the workers, 529 for the reading threads, 558 for the tunnel and 577 for flushing.

By these costs 15 such hosts would save about 48,000 a second at most, and about 60,000 if they were like the first five. A p99 of 25 ms at that rate needs about twice the cores, or a network and disks that cost the hosts nothing.

## An hour of turnover

`turnover.scenario` ran on two cores of one machine, at e657a6da. Five channels opened and five closed each second, 3,000 were open at a time, and 1.08 million updates were saved.
A replica's peak memory was 127 to 141 MiB after 20 minutes, and 131 to 146 after 60, with 14,000 channels pruned. The one that grew most went from 129 to 146. Its disk went round between 109 and 196 MiB, and was no higher in the second round. That is a small load, and has not been repeated at full size.
