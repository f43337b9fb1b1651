# What holds up a replica's updates: closes, catching up and its own threads

Unless a line says otherwise: five 8-core virtual machines in one zone, the player on a sixth, and one run of 12 to 40 s.

## A close beside slow replicas

A close went to one replica, and to the next after a second. A replica whose disk is slow or hung still answers pings,
so two of them cost 2 s. The freeze itself was usually over by then. Only its confirmation was waiting for the flush.

| option | outcome |
| --- | --- |
| Confirm without waiting for the replica's own flush | Not built. It does nothing for a slow network or processor. |
| Send each close to three replicas | Not built. It triples the looks of a mass close, and makes every freeze a duel. |
| Ask the next after 50 ms, or three times the usual wait, and pass over the late one for a second | Chosen (810defb). |

With two disks held to 10 operations a second for 14 s, and ten closes a second, the slowest freeze took 58 ms. A replica that
is asked while another's seal stands waits 50 ms and not its whole turn, since the order shows that the client has lost patience.
A test stops two replicas at each step of a freeze, and allows 200 ms.

## 100,000 closes

They held up other updates for 3.4 s. The client took 65,536 and refused the rest, which came back at once. All that it took
went out ahead of updates, and each replica went through all its orders every 5 ms. Now 512 are out at a time, the rest
wait in line, and a replica keeps its freezes' deadlines in a heap. A repeated close takes no place, or one channel could fill the window.

At 3,000 updates a second the longest wait was 22 ms, and all were frozen in 4.7 s. With the five replicas and the player on one
8-core machine, at 500 a second, it was 232 ms.

## A zone that returns

A returning replica fetches the busy channels first. A busy channel nearly always has a tail, which only one replica has checked,
and no unchecked tail may be shown. So each fetch cost its source as much as the update had. A fetch now says how many updates it
wants, and a later unchecked tail stays behind (e095b4e). What was listed is still copied, which is all that a rejoin relies on.

| at 15,000 updates a second, a zone is away for 4 s | longest wait, ms |
| --- | --- |
| killed and started, before (in three zones) | 123 at the return |
| killed and started, after | 24 |
| paused and resumed, after | 112 at the pause, 53 at the return |

The first two rows are from different machines. The cause of the third was not found.

## CPU for an update

The I/O thread's profile is flat. Hashing is 11% of it, making the share about 10%, the allocator 9% and comparing peers' listings 8%.
The watcher's is cache misses on records that another core wrote. Three costs were cut:

- The forecast read 25,000 records a second whatever the load. It now remembers what an unchanged one adds (79592c3).
- A listing is compared with remembered summaries, and not with records (5143edb).
- A verdict on a tail no longer wakes the flusher (3096ed4).

That only brought 3,000 a second back to the first release's cost. The aim was 0.55 of it.

| at 3,000 a second | µs an update, all five | workers | I/O | flushing | p50, p99 in ms |
| --- | --- | --- | --- | --- | --- |
| c3ff13a | 1,592 | 840 | 350 | 327 | 2.3, 3.3 |
| with the cuts | 1,589 | 797 | 356 | 343 | 2.4, 3.7 |
| and the client rests 1 ms after each send | 1,436 | 833 | 283 | 229 | 2.8, 4.0 |
| or 4 ms | 1,251 | 816 | 234 | 115 | 5.2, 7.6 |

The last two rows put a floor under `pause_after_send`, and were not kept: they buy a tenth and a fifth of the CPU with the wait, at a load
that leaves seven of eight cores idle. I expected the threads' own code to matter. At this rate each update is a packet, a wake-up and a
flush on every replica: the same I/O thread takes 20 µs an update at 30,000 a second, and 70 here. And the workers alone take half of the
old total, however the updates arrive, so no change to the other threads can reach 0.55.

The replica still ticks every 5 ms. Nothing that a tick visits grows with the load now, and it is 200 wake-ups a second beside 3,000, so
a `poll_timeout` was not built. Writing to the two farthest replicas in larger batches would cost no wait while all are up. By the rows above it
would save under a tenth, and it would slow the moment when a near one fails.

Two more aims were missed. With two cores for each replica and a zone down, 3,000 a second gave a p99 of 10.8 ms, against 10. And offered
60,000 a second, these machines saved about 32,000. The replicas then spent 880 µs on an update, 626 of it in the workers. Each I/O thread
spent 20 to 28 µs, so it would be full between 36,000 and 50,000 a second. Decoding, hashing and the share are about a third of that, and need
no lock, so they could move to a thread of their own. That is not built.
