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

- Once, as the second stage began, `ldk_routing` waited in vain for its first channels to be announced. 117 further openings did not show it. Delaying the announcement's signature by 7 s gives the same error and 3 s does not, but no such delay was seen. The cause is not known, and the error now says whether the channels were usable.
- Tests against the clock beside compilers, even at low priority. At a load of 110 one mass cheat took four blocks, and at 370 eleven replays failed. So no build shares their stage.
- A process for each test made two tests of the store write one preloaded library at once, and a child then ran without it. It is now renamed into place.

## Steadiness

Two runs failed, each on one test of pools that fails now and then. One was [a bug of the placer](bugs/new-placer-calls-all-silent.md), and the other [a command that asked etcd once](bugs/one-slow-etcd-call-fails-a-command.md).

The second stage ran five lanes at once, of which the first alone is sized for all the cores. So the Rust tests against the clock, the fault tests and the examples now take a stage each, which gives up the last row of the table above.

Each new test on real processes runs ten times beside other work before it stays. Of the first 470 such runs, at a load of 150 to 470 on 32 cores, five failed:

| what failed | cause | change |
| --- | --- | --- |
| A cooperative close, three times | It ended as unknown, and the scene did not ask again | `resent`, which openings use too |
| A wait for full disks | One replica did not answer `status` in time, and the probe raised | No answer counts as not yet |
| A move by hand | [`move` read a status once](bugs/move-skips-the-drain.md) | It repeats its order |

An older test of the gateway's queue failed once at a load of 100. Its flood must arrive within the half second before the gateway notices that it has no majority. It now floods again if it came too late, and still fails if the queue has no bound.

A later run failed three tests that had passed once on another machine. Repeating each showed two of them at once:

| what failed | cause | change |
| --- | --- | --- |
| LDK's removal after a blackout, 2 of 24 | [A bug, and a scene that raced](bugs/put-after-a-free-is-refused.md) | Both are mended |
| LDK's `an_adopted_proof_alone…`, 2 of 8 | One read, just after a blackout, was refused as `NoMajority` | Every read, list and close of that rig is `resent` |
| Freeing a removed node's values, 0 of 18 | By reading: it sized its ballast by a status, which can be a second and a checkpoint old. The disks then stay full | It measures the folder after the checkpoint |
| The replay `pool_splits`, twice at a load of over 200 | No new connection came up during its partition. The lab holds each until it has read the kernel's table of sockets, which had 25,000 rows. That this took over the 2 s of a handshake was not measured | None |

Some 700 more runs of the newer tests, at a load of 250 to 700 and partly on a disk in memory, found these:

| what failed | cause | change |
| --- | --- | --- |
| A blackout during a move, 1 of 20 | It ended the replicas one by one over 4 s, and the last ones replaced the first | All are paused first |
| Scripted Core Lightning, 2 of 85 | Most likely an opening in the moment after a start, before the signer had the cluster's terms | An opening waits for them |
| Five moves by hand, 3 of 15 | One `status`, which replicas did not answer within 2 s | It is read until it shows the move |
| The same, 1 of 6 afterwards | The replica never drained, most likely since `move` could not reach it | `move` is run again until it agrees |
| A scripted forward, 1 of 134 | It was declined, on the starved machine | None |
| Five moves by hand, 1 of 15 | An update took 1.6 s on the starved machine, and ended as unknown | None, since the test judges that |

## Six replays that failed together

A run took 3,905 s where 1,800 is usual, and failed `blackout`, `closes_overflow`, `lost_receipts`, `cheats_in_mass_close`, `mass_cheat` and `node_loops`. Such failures had been put down to load before.

All six were among the first 30 tests to end. The demo's test ran throughout, for 227 s. It sizes its load to the whole machine, and asks for a turn alone. But turns are a mutex, which does nothing where each test is a process. So nine replays ran beside it, each with half the cores that it asks for.

| replay | what that run's output shows |
| --- | --- |
| `closes_overflow` | 100 updates a second waited 91 ms at the median. Its freezes took 4 s, and so missed a block |
| `blackout` | A stall, beside which the closes could not be judged |
| `node_loops` | A node that restarts three times a second saved nothing for 5 s. By reading, no takeover ended before the next |
| `lost_receipts` | The same pause, while its node restarted every 118 ms. Its verdict was cut off |
| the two with cheats | Cut off. Beside busy loops they wait for a channel of 966 HTLCs, whose check runs at a low priority |

So nothing points to the changes of that commit, 1b831ea8. All its fixes came back in 91ae69c4. Their first tester found three losses in the blind rules, which [are mended](kept-insurance.md), and a lost preimage in its start without a cluster.

nextest now gives each replay six cores, and the demo's test the machine. No test changed. A failed run ends with each failed test's broken promise or panic, and with the stolen time and the pressure on CPU and disk while it ran.

## Marks

A mark now takes the result, a pattern for the right one and a pattern for today's. It catches no panic. The simulator's limits and open bugs each have a ceiling, and one without an entry may not show at all.

## Stores of earlier releases

Building four releases in CI would take most of its time, and stores written by today's code only imitate them. So each release ran once, with small segments and checkpoints, and its bundles and stores are kept in `testing/faults/releases`, at 300 KB each.
Their witnesses in memory name a boot, so those tests take the path of an upgrade with a reboot. `audit.upgrade` takes the other, with both programs.

Three older reproductions mix releases or speak wire 3. `store_open_to_all` passes with the new version's name, and `upgrade_hidden_stores` with the changelog's `--allow-takeover`.
`mended_without_rows` fills a cluster of 0.2.0 through today's client, so it cannot be set up, and has not been ported.
