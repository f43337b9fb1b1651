# The gateway

Nodes written in Go, C or Python need the writer. The writer is not thin: it holds the epoch, numbers
updates, combines shares and picks who checks and who signs. A second implementation of it could lose funds,
so other languages get the same Rust writer behind gRPC, at the price of one more hop.

## What the hop costs

`cargo bench -p quorumwatch --bench gateway -- 1` sends the same open-loop load through the Rust writer and
through a gateway process, on one cluster. Waits count from when an update was due. The caller is tonic over
mutual TLS on loopback, so its own encoding is included. An otherwise idle 32-core AMD EPYC, with all five
replicas on it; median and range of three runs, in ms:

| load | | writer alone | added, a thread for each core (680e9ad) | added, one thread (494c4cd) |
| --- | --- | --- | --- | --- |
| 2 HTLCs, 3,000/s, 30,000 updates | p50 | 1.37 | 0.52 (0.50 to 0.55) | 0.50 (0.47 to 0.51) |
| | p99 | 2.67 | 0.69 (0.22 to 0.99) | 0.76 (0.75 to 0.91) |
| 966 HTLCs, 10/s, 100 updates | p50 | 44.9 | 0.9 (-0.3 to 2.0) | 3.2 (-0.8 to 4.3) |
| | p99 | 73.7 | -0.8 (-3.7 to 4.2) | 0.5 (0.3 to 3.6) |

The guess was that one thread would win clearly, since a call passes through several tasks and none would have
to wake another. It made no difference that these runs can show, though it did [later](#a-thread-for-each-connection). With 966 HTLCs the signatures' own
spread hides the gateway, and 100 updates are too few for a p99. That load ran at 10 a second because 3,000
of them would take some 180 cores of signature work.

A first attempt on a machine with a load average over 100 gave a p99 that was 6 ms *better* through the
gateway. That is why the benchmark prints each round.

## A thread for each connection

Commit 0596598 has the trial's switches and its benchmark.

The aim was to add at most 0.3 ms to the p99 at 3,000 single calls a second, and it was missed. Each design below took turns of 2.5 s with the others, over 300 channels,
on an idle 32-core virtual machine that also ran the replicas. The figures are the median of three runs, each of which gave the worse of its two turns. CPU and wake-ups come from
the kernel's `schedstat`, for one update, and the first row includes the load's own threads.

| design | p50, p99 in ms | µs of CPU | wake-ups |
| --- | --- | --- | --- |
| The Rust writer, with no gateway | 1.66, 3.12 | 412 | 5.8 |
| A pool of eight threads, and a second task for each call | 3.10, 7.48 | 561 | 7.7 |
| The second task only if the call is cancelled | 2.90, 6.81 | 553 | 7.7 |
| That, on two threads | 2.34, 6.04 | 504 | 6.0 |
| **That, on one thread** | 2.21, 5.11 | 433 | 4.4 |
| One thread, which also reads the replicas' answers | 2.08, 5.08 | 333 | 1.4 |
| One thread that never sleeps | 2.03, 4.62 | 556 | 3.8 |

The guess was that the extra task mattered, but dropping it gained nothing beyond noise. The cost was the pool, which wakes a second thread whenever one task wakes
another. So each connection now stays on one of four threads, and only requests over 16 KiB go to a pool, where decoding them holds up no other call.

Reading the replicas on the same thread saves two thirds of the wake-ups that remain, but left the p99 where it was, and one run had 9.1. It would also put the whole
gateway on one core. Spinning takes a core for half a millisecond. Neither was kept.

Wake-ups in the gateway therefore do not explain the rest of the gap. The caller's own gRPC stack takes about 185 µs and 2.2 wake-ups for a call on this machine, so a call
passes three more times through a thread that may be busy with another. The best design still adds 0.4 ms at the median. The target probably needs the writer in the node's process.

## The CPU of a single call

At 3,000 updates a second the gateway and its writer took about 600 µs for an update and its revocation. The aim was 300, and **it was missed**.
`cargo bench -p quorumwatch --bench gateway -- PROGRAM…` lets gateways take turns on one cluster. These are the medians and ranges of three turns of 2 s over 1,000 channels,
on an otherwise idle 32-core virtual machine, with `opt-level = 2` and no LTO.

| design | µs of CPU | switches | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| The Rust writer alone, with the load's threads | 537 (504 to 555) | 5.9 | 2.7 | 8.5 (5.0 to 9.4) |
| **The writer has threads of its own** | 598 (587 to 599) | 4.0 | 3.8 | 16 (13 to 22) |
| The same, with tokio's scheduler for one thread | 608 (583 to 611) | 4.2 | 3.6 | 13 (11 to 16) |
| The connection's thread also reads the replicas | 448 (447 to 453) | 1.2 | 4.0 | 17 (15 to 25) |
| That, and it looks at its sockets only every 150 µs | 445 (438 to 456) | 1.3 | 3.7 | 17 (13 to 17) |
| That, every 300 µs | 434 (428 to 437) | 1.2 | 4.3 | 15 (13 to 17) |
| It reads, and with a later writer sends more too. Another run, of four turns | 410 (371 to 417) | 0.8 | 9.3 | 38 (12 to 131) |

The shared thread looked like the answer, and was taken in and then out again ("Read the replicas' answers on the gateway's first thread"; the naps are "Try letting the gateway's thread nap…").
But 300 µs at this rate is nine tenths of a core, so one thread that does it all is full, and part of its saving comes from the queue in front of it. That is also why naps gained nothing.
With the later writer on a busy machine, it took 312 µs against 483, for a p50 of 6.2 ms against 3.4. On a busier one it took 270 against 335, and both had a p50 of 9.
Of 12,000 updates a second in batches on one connection, it saved 8,000 and 10,600, where separate threads twice saved 11,800. A node would notice the wait and the lost headroom, and hardly the half core.

The profile of separate threads has no peak to remove:

| share of the CPU | |
| --- | --- |
| the kernel: wake-ups and sockets. Sending alone is 19% of the whole | 45% |
| the writer's own code | 11% |
| allocating and copying | 10% |
| HTTP/2, gRPC and protobuf | 9% |
| checking the secret | 5% |
| TLS | 4% |
| tokio | 4% |
| the gateway's conversions, tickets and limits | 1% |
| hash tables and the rest | 11% |

So a leaner gRPC server could save under a tenth. The gateway adds little to what its writer costs, and only fewer packets between the writer and the replicas would halve it.

## 30,000 updates a second

`gateway_capacity` sends updates with two HTLCs evenly over the channels, each followed by its revocation, and checks every answer afterwards.
Five 8-core replicas in one zone, with the gateway and its caller together on a sixth machine:

| 30,000 a second offered | saved a second | p50, p99 in ms | the gateway's cores |
| --- | --- | --- | --- |
| a call for each, on four connections, for 8 s | 22,800 | 1,600, 2,600 | 4.3 |
| batches, on two connections, for 8 s | 29,900 | 14, 30 | 2.7 |
| the same for 60 s, over 40,000 channels | 29,985 | 14, 33 | 2.5 |

With a call for each, the machine was full and the profile flat: tasks, wake-ups and HTTP/2 frames, twice for each update. So `Batch` takes many
requests in one call (86d6dd5). Its results are a stream, so that a stuck channel delays no other. One long stream in both directions
would save a little more, but a batch arrives whole and ends, so every limit on a call's memory and time holds for it unchanged.

## Errors are told apart by a trailer

The obvious mapping is one status code for each kind, with `UNAVAILABLE` for "no majority, nothing changed".
But a client's gRPC library reports a broken connection as `UNAVAILABLE` too, and then the update may have been
saved. A node that believed "nothing changed" could go on with another step. So the kind travels in a trailer
that only the gateway writes, and its absence means "unknown". `google.rpc.ErrorInfo` would say the same, but
needs an extra package in most languages.

## A fenced gateway stays up

Exiting looks cleaner. Under a supervisor, though, it restarts, takes a new epoch and fences the gateway that
replaced it, and the two take turns for ever. It stays up, answers `fenced` and reports `NOT_SERVING`. For the
same reason it binds its port before it connects, so a second copy started by mistake fails without fencing.

## TLS

An answer holds a revocation secret, so there is no plaintext option, on loopback either. tonic's own TLS
server takes its certificates once, which would make each rotation a restart and so a new epoch. The gateway
accepts connections itself, with the replicas' code that reads the bundle at each handshake, and hands them to
hyper. Certificates first named only `node.CLUSTER_ID.quorumwatch`. A Python client would have had to parse a
certificate to learn what name to ask for, so they now carry `node.quorumwatch` too. The authority already
pins the cluster.

## The Python test signs for itself

Replaying steps recorded from the Rust test peer would have been shorter. The test instead builds BOLT 3
commitments in Python from the fields in the .proto, so it shows that those fields are enough for another
language, and checks the cluster's signatures with code that shares nothing with it. It covers the HTLCs
that a peer offers; the Rust test sends 483 each way.
