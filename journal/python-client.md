# A Python writer that batches by itself

The blocking Python client stopped at 1,200 updates a second, since each call holds a thread and they all share one interpreter lock. The aim was 6,000 in one
process, and a p99 under 15 ms at 3,000. A node follows each update with the peer's revocation, so that is twice as many requests.

## What each change gains

`clients/python/tests/benchmark.py` for 3 s over 4,000 channels, on an otherwise idle 32-core AMD EPYC with the five replicas and the gateway on it.
Each figure is the median of three runs, and cores are the Python process's.

| design | p50, p99 in ms at 3,000/s | cores | saved a second, of 6,000 |
| --- | --- | --- | --- |
| `grpc.aio`, a call for each request | 18, 414 | 1.57 | not tried: it saved 2,722 of 3,000 |
| A `Batch` at each turn of the event loop | 9.5, 95 | 1.55 | 2,953 |
| The same, at most one each millisecond | 8.3, 169 | 1.43 | 3,276 |
| A batch at each turn, with grouped results | 6.4, 30 | 1.53 | 4,434 |
| **Grouped, and at most one each millisecond** | 6.5, 27 | 1.10 | 4,798 |
| Grouped, and at most one in 2 ms | 7.9, 40 | 0.82 | 4,506 |

The first guess was that `Batch` alone would do. But its results come one to a message, and `grpc.aio` hands each message from its polling thread to the event
loop. So `group_results` lets a result wait a millisecond or two for the others. A single answer for the whole batch would be cheaper still,
but one stuck channel would then hold up the rest.

With only 4,000 channels, each of the 40 busy ones gets 75 updates a second at the higher rate, and needs two round trips for each. That, and not the processor,
bounds the last two rows. Over 40,000 channels the chosen design saved 5,977 of 6,000 a second for 8 s, on 1.2 cores, with a p99 of 27 to 34 ms.
At 3,000 a second its p50 was 6.6 and its p99 15.3 to 18.7. All of these runs came before the gateway had [a thread for each connection](gateway.md#a-thread-for-each-connection).

So the aim of 15 ms was missed in those runs. `py-spy --gil`, on a busy machine, put 37% of the samples in `grpc.aio`'s calls, 27% in this package and 14% in the event loop.
The likely tail is a busy channel's update that waits behind that channel's last request, which doubles its wait. A longer gap between batches saves CPU and lengthens the wait.

## One stream, and no timers

On separate machines that design had a p50 of 10 ms and a p99 of 23 to 35. Commit 479d99e has the switches of the trial that followed. The designs took turns of 2 s at 3,000 updates
a second in one process, over 40,000 channels, against five 4-core replicas in three zones. The hosts were busy, so compare only the rows of one block. Each pair is a p50 and a p99 in ms.

| design | the wait | the loop's lateness | steps with a free channel | steps behind another call | the loop's share of a core |
| --- | --- | --- | --- | --- | --- |
| A `Batch` call each millisecond | 14.4, 34.7 | 1.3, 6.9 | 14.1, 29.0 | 23.6, 59.5 | 0.91 |
| One stream, with a pause after each batch | 10.5, 22.8 | 0.7, 2.6 | 10.4, 18.3 | 17.4, 37.2 | 0.69 |
| One stream, with no pause | 8.8, 20.9 | 0.5, 2.9 | 8.7, 18.3 | 14.8, 37.1 | 0.77 |
| That, with results not spaced | 8.8, 21.0 | 0.6, 2.6 | 8.7, 17.8 | 15.0, 34.3 | 0.78 |
| *Second block:* one stream, with no pause | 9.5, 26.6 | 0.5, 4.3 | 9.3, 23.1 | 17.0, 43.9 | 0.73 |
| **That, and a step passes the revocation that it carries** | 8.2, 24.0 | 0.5, 3.5 | 8.1, 23.4 | 10.1, 32.2 | 0.72 |

A third block, on slower hosts with 8-core replicas and 20,000 channels, had 18.8 and 62.5 for the first design, 13.2 and 37.0 for the stream, and 12.5 and 29.8 for the last.

The cluster took a mean of about 5 ms to flush an update in the first two blocks. So the old writer added about 9 ms, and the new one adds 3 to 4. The wait went to three places:

- **Starting calls.** Each takes several operations of `grpc.aio`, and each operation comes back through another thread and a turn of the event loop. That kept the loop 91% busy, so every turn was late.
- **Two timers.** A batch waited for the writer's, which the event loop rounds up to a millisecond, and its results waited for the gateway's. Now a batch is whatever came while the last was being written.
- **The channel's last revocation.** A busy cluster takes two round trips over a lone revocation, 13 ms here against a step's 9. About 4% of the steps came while their channel was busy, so they made the p99.
  The next step carries that same revocation and cannot be saved without it, so it no longer waits. It waits for any other fact as before, since a node may count on that order.

The garbage collector was a wrong guess. After `gc.freeze()` it took 2.6% of the old writer's time and takes 0.5% of the new one's, with a p99 of under 3 ms for a pause. The benchmark signs before its clock starts,
and checks after it stops. No item ever waited for the slowest of its batch.

### Results must go at the reader's pace

Spacing the results a millisecond apart made no difference at 3,000 a second, and I took it to be enough for 6,000. It was not. One minute saved 4,828 a second with a p99 of 21 s, and another
had a p99 of 1.7 s. `grpc.aio` reads one message of a stream at a time, which takes a turn or two of the event loop. Once turns grew longer, messages queued, and the busy channels fell ever further behind.
The old design had many calls open, and read them side by side.

So each batch now says how many messages the writer has read, and results gather while two are unread. A timer bounds that wait, so the writer never has to send a batch only to say so.
Two turns of 4 s each at 6,000 a second, on a host where that fills the loop:

| design | p50, p99 in ms | cores |
| --- | --- | --- |
| A `Batch` call each millisecond | 51, 1,425 | 1.29 |
| One stream, with a message each millisecond | 156, 1,606 | 1.29 |
| **One stream, at the reader's pace** | 12, 312 | 1.07 |

In whole minutes on busy hosts, the p99 at 3,000 a second was 18.3, 13.9 and 14.5 before this change, and 21.0, 14.8 and 14.3 after it. The Rust writer's own was 16 to 26 on those machines in the same hour.
At 6,000 it was 1,262, 37 and 717, where the old design had 64 to 112 on other hosts. The two were compared in turns only in the table above.

What binds at 6,000 is the event loop. Samples of it are flat: 28% in this package, 12% in the benchmark, 16% in `select`, and most of the rest in asyncio and the C code that it calls. More room would take a second process.

### Traps

A stream brought three traps:

| trap | answer |
| --- | --- |
| gRPC may drop unread results when a stream ends with an error, so a trailer of `refused` could be taken for a step that was saved | Once an item has begun, a stream ends only with `unknown` |
| The gateway cannot tell whether a message in a stream was sent before or after a `Read` | Every step counts as old as its stream. The writer opens a new one after a read, a large step or a timeout |
| `grpc.aio` never ends a write on a call that is cancelled before it has connected | The writer ends that write itself. A test that closes the connection found this |

## Order and late requests

A batch's items are in no order, so the writer keeps one request of a channel with the gateway at a time, but for the revocation above. A queue in the client is also a new place for a request
to become late, in three ways:

| danger | rule |
| --- | --- |
| A step is sent after the one before it ended as `Unknown`, perhaps on a newer connection | The steps behind a failed call are refused unsent, up to a repeat of that call |
| A step is sent after its caller gave up and moved on | A step that is cancelled, or has waited its whole timeout, is never sent |
| A `Read` overtakes a queued step, and the gateway takes the step to be built on it | A read waits for the channel's earlier calls |

The gateway also gave all items of a batch one moment of arrival. If two were for one channel and one was refused, it forgot the other's commitment too, and a late
request could have replaced that. Each item now has its own place.

## What the tests found

With twice as many tests, each leaving its fenced gateway running, a call to the newest gateway sometimes ended as `Unknown`. A replica keeps 16 connections for the node
and closes the oldest, and each writer dials three. So six fenced writers kept pushing out each other's connections, and the live writer's. A fenced writer now stops dialling.
