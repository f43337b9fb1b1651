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
One long stream in both directions would save the cost of starting a call, and has not been tried.

## Order and late requests

A batch's items are in no order, so the writer keeps one request of a channel with the gateway at a time. A queue in the client is also a new place for a request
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
