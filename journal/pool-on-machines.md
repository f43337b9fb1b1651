# The pool on separate machines, with the queues' rule

[The last trial](pool-at-scale.md) saved 53,000 updates a second only in overload. Writers have since learned to [go by the replicas' queues](crowd-queue.md). `testing/scale/machines` sets up, plays and meters each run.

## Questions that one machine cannot answer

1. **Do five 8-core hosts, with one card and one disk each, carry four cells at 20,000 a second, and where do their cores go?** Loopback makes packets cheap, and 32 cores cannot hold 40 of the hosts' and the players' too. It takes five hosts, a player for each cell, and a small machine for the chain and etcd.
2. **Does the rate that five hosts hold grow threefold on 15, and does it hold while a host or a zone loses power, or is replaced, and amid a mass close?** Five hosts have no standby. This is asked only once five hold their share, or their limit is known.
3. **Does the placer manage 100 cells?** Their 500 replicas use up one machine's thread ids. The five hosts of question 1 can show it, with no load.
