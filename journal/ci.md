# CI in lanes, and marks that excuse one result

## The problem

A run took 2,069 s on 32 cores, in six stages that waited for each other. Cargo ran 33 test programs in turn, and three builds optimised the same dependencies.

Expected failures caught any panic in a closure. One wrapped a whole seed's verdict, so it would have passed a signed revoked state.

## What was measured

The tests against the clock add up to about 4,000 s of waiting, but only 40 minutes of CPU: seven cores on average when they go ten to sixteen at a time. The replays take 1,670 s of that, and LDK's nodes 1,860.
Compiling the workspace's own crates for the tests takes 20 minutes of CPU, and their dependencies 12.

## What was chosen

| change | gain |
| --- | --- |
| One nextest pool, with three cores for a replay and two for an LDK test | The tests against the clock take 284 s |
| Tests in simulated time run beside the release build | Their 90 to 160 s leave the critical path |
| `cargo install` shares the release build's folder | 76 s, where it built everything a third time |
| The fault tests and the examples run beside that pool, and the routing checks side by side | Three stages become one |

Steps run copies of the programs, since a later build replaces the files under `target`. The quick mass cheat, the demo and the takeover's limit still run alone. No deadline changed.

A cold run on 32 cores took 942 s, which misses the aim of 900. The builds take 325 s, `ldk_routing` 410 while the rest of its stage ends sooner, and the lone steps 207.

Most of `ldk_routing` is waiting. Its closes mine one block at a time, and an idle replica polls every 200 ms. With its short checks beside the long run, a debug run of 200 payments still took 297 s, 265 of them in the closes.
With two of the five pairs of channels closed on clusters of their own, it took 112 s. Each figure is from one run, at a load of 40 to 55. Those four closes no longer follow the faults of the long run.

## What failed

- Once, as the second stage began, `ldk_routing` waited in vain for its first channels to be announced. 117 further openings did not show it. Delaying the announcement's signature by 7 s gives the same error and 3 s does not, but no such delay was seen. The error now says whether the channels were usable, and [the rig waits for the signature](bugs/ldk-rig-spends-its-block-too-soon.md).
- Tests against the clock beside compilers, even at low priority. At a load of 110 one mass cheat took four blocks, and at 370 eleven replays failed. So no build shares their stage.
- A process for each test made two tests of the store write one preloaded library at once, and a child then ran without it. It is now renamed into place.

## Marks

A mark now takes the result, a pattern for the right one and a pattern for today's. It catches no panic. The simulator's limits and open bugs each have a ceiling, and one without an entry may not show at all.

## Stores of earlier releases

Building four releases in CI would take most of its time, and stores written by today's code only imitate them. So each release ran once, with small segments and checkpoints, and its bundles and stores are kept in `faults/releases`, at 300 KB each.
Their witnesses in memory name a boot, so those tests take the path of an upgrade with a reboot. `audit.upgrade` takes the other, with both programs.

Three older reproductions mix releases or speak wire 3. `store_open_to_all` passes with the new version's name, and `upgrade_hidden_stores` with the changelog's `--allow-takeover`.
`mended_without_rows` fills a cluster of 0.2.0 through today's client, so it cannot be set up, and has not been ported.

## Races in the pool's tests

At a load of 100 to 190 on 32 cores, one test failed in its clean-up in both of two runs. It had stopped each agent and waited for it, so the rig no longer killed that agent's group, and five replicas wrote on while their folder was removed.
The rig now stops an agent without reaping it, and waits until no thread of a killed group runs.

Reading found four more, none of which had shown. A pool can settle before the placer has set the hosts' rights and written its first map. A gateway redials up to 1 s after a blackout, which can be later than the pool settles.
The placer's two pages lag by a turn, and one is missing after a turn in which etcd was slow.
