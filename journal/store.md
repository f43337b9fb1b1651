# The store

Every update waits for a flush on three replicas, so the flush's tail is the product's tail. The store must also hold a million channels in 2 GiB, and tell a current disk from an old copy.

All figures are from one 32-core virtual machine with ext4, shared with other builds. Its load average ran from 5 to over 100, so small differences in waits mean nothing. Bytes, memory and large ratios held steady.

## How to flush

`examples/flush_methods.rs`: five writers, 800 bytes a flush, three rounds, on a fairly quiet machine.

| method | p50, µs | p99, µs |
| --- | --- | --- |
| append, fdatasync | 308-341 | 626-669 |
| pre-written, fdatasync | 211-249 | 359-487 |
| pre-written, O_DIRECT, fdatasync | 206-223 | 341-365 |
| append, O_DIRECT and O_DSYNC | 220-232 | 477-512 |
| pre-written, O_DIRECT and O_DSYNC | 206-228 | 355-539 |

Pre-writing takes off a third. I expected direct writes to win clearly, and they did not, so I built them into the store too (0e97af6, removed in e68c10c). With five stores at 3,000 updates/s each, twelve 5-second windows apiece:

| | p50, µs | p99 of the median window, ms | p99 of the worst, ms | p99.9 of the worst, ms |
| --- | --- | --- | --- | --- |
| buffered, background writes paced | 210-390 | 1.5 | 4.2 | 15 |
| direct, paced | 210-360 | 2.4 | 4.9 | 14 |
| buffered, not paced (`CHUNK` at 256 MiB) | 210-560 | 3.9 | 10.6 | 26 |

Buffered writes stay: they are no slower, and need no alignment. Pacing stays too, though the load varied between these runs and the gain is only roughly known.

Segments are reused without renaming. The chain of hashes gives their order, so moving to the next costs no directory flush.

## Which embedded store

`examples/engines.rs` in 551acfb: a million records of 1,200 bytes, then 40 checkpoints of 80,000 skewed updates with one new HTLC each. CPU includes making the data. History size is what was on disk at the end, with any files not yet collected.

| engine | CPU an update, µs | written an update, bytes | history, bytes an HTLC |
| --- | --- | --- | --- |
| redb 5.0 | 13.8 | 7,652 | 134 |
| fjall 3.1, bulk ingestion, default compaction | 8.3 | 2,618 | 94 |
| lsm-tree 3.1, the engine under fjall | 5.9 | 1,288 | 48 |

A B-tree rewrites a page for each cold channel's 37-byte row. fjall adds a journal and threads that the log makes needless. With the engine alone, records, which are read only at open, are merged only when they have doubled, and merges can be paced.

The price is an exact version pin. The store uses a few of the engine's undocumented calls to list its files, and checks the manifest's checksum itself, because the engine writes one and does not compare it. Without that check, a flipped bit made the engine panic.

## The stall that was not the disk

At 30,000 updates/s the p99 was 30-200 ms. I guessed at merges and discards. Timing each step showed flushes of 1 ms behind appends of 50-100 ms, mostly just as a checkpoint was freeing its records, which another thread had allocated. Only the allocator differs below.

| allocator | p99 by window at 300,000 channels, ms | peak at a million channels, MiB |
| --- | --- | --- |
| glibc | 29-185 | 1,709 (60 s) |
| mimalloc (ea2100e) | 0.4-2.8 | 1,753 (72 s) |
| jemalloc | 0.5-9.8 | 1,548 (72 s) |

I took mimalloc first, since it builds without `make`. Over 50 million updates on a million channels, pushed at 70,000/s with the data on tmpfs, its memory stayed between 1,921 and 1,996 MiB and peaked at 2,043. That is flat, but leaves the rest of a replica nothing, so the server uses jemalloc. [capacity.md](capacity.md) has the long run with it.

At a million channels and 30,000 updates/s with as many facts, the store's threads used 0.4 to 0.85 cores. Opening took 2.2 s on a quiet machine and 3.3 to 6.3 s on an overloaded one, and 0.23 s at 40,000 channels, all with the files in the page cache. History took 44 to 49 bytes an HTLC.

## Do the tests bite

Each rule was removed in turn.

| weakened | caught by |
| --- | --- |
| the log need not pass through the witnessed frame | seeded crashes, and five named tests |
| an old disk's own `trusted` flag starts a witness | seeded crashes, and two named tests |
| the newest frame is not rewritten at open | seeded crashes, and one named test |
| no random record at open | seeded crashes, and one named test |
| damage is taken for a torn end | one named test |
| segments are freed before the checkpoint is durable | the killed and the paused process only. The fake machine runs a chore as one step, so it cannot see this race |
| table files are not verified | one named test |
| the manifest is not verified | nothing, until a test was added for it |

60,000 seeds of ten lives each passed. Fuzzing for 200 s a target found nothing: 2.4 million runs of the log, 6.1 million of messages into a replica, and 8.0 million of traces.

## Benchmarks

```sh
cargo run --release -p quorumwatch-store --example bench          # five stores on one disk
cargo run --release -p quorumwatch-store --example bench -- --replicas 1 --channels 1000000 --rate 30000
cargo run --release -p quorumwatch-store --example bench -- --replicas 1 --rate 30000 --spikes 4  # when waits were long
cargo run --release -p quorumwatch-store --example age            # each cost of history against its age
cargo run --release --example rebuild -- --values-gb 6            # or --history-gb; after cargo build --release
cargo run --release -p quorumwatch-store --example flush_methods  # the disk alone
```
