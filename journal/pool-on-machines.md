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
