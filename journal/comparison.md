# Making PostgreSQL and etcd fair opponents

A comparison is worth nothing if the other side is slow by our fault. So each doubt was settled in the
peers' favour: their signer is ours and sits in the client's process, they keep no HTLC history, and no
checkpoint, vacuum or compaction runs during a trace.

## Tuning

First tried on a machine whose load average was 50 to 160. The same etcd setting gave a p99 of 24 ms and of
2,830 ms at 3,000/s, so those runs were thrown away. The figures below are from an idle 32-core AMD EPYC at
627ba03: 10,000 channels, 3 s traces, one run each unless a range is given. Differences under about a third
are within the noise. Waits are in milliseconds. At that commit each revocation was a write of its own.

| PostgreSQL 18.6 | 3,000/s p50 | p99 | 15,000/s p50 |
| --- | --- | --- | --- |
| 64 connections, `fdatasync`, recycled log (kept) | 2.96 | 5.36 | 509 |
| 24 connections | 2.79 | 4.55 | 842 |
| 160 connections | 2.91 | 5.45 | 519 |
| `wal_sync_method=open_datasync` | 4.40 | 11.5 | 673 |
| `commit_delay=100` | 3.10 | 5.09 | 624 |

| etcd 3.4.16 | 3,000/s p50 | p99 | 6,000/s p99 |
| --- | --- | --- | --- |
| backend commits every 10 ms, GOGC 400, 4 connections (kept) | 4.98-5.09 | 13.5-16.0 | 51.7 |
| backend commits every 100 ms, the default | 4.60 | 17.8 | 37.7 |
| backend commits every 2 ms | 5.82 | 29.3 | 44.3 |
| GOGC 100, the default | 5.60 | 25.5 | 28.2 |
| GOGC 1600 | 6.20 | 484 | 926 |
| 1 connection | 6.27 | 130 | not finished |

| etcd heartbeat and election timeout | longest wait, leader paused | killed | steady p99 |
| --- | --- | --- | --- |
| 100 and 1,000, the default | 1,239 | 1,718 | 16.0 |
| 20 and 200 | 343 | 293 | 15.0 |
| 10 and 100 (kept) | 223 | 211 | 22.3 |

The shortest timeout is the hardest target for us, and it caused no needless election. A run with 5 and 50
ran out of time, so something faster may exist. The client matters as much as the timeout: it watches for a
new leader and resends at once, instead of waiting for a request to time out.

Two guesses were wrong. A noisy run suggested that 10 ms backend commits cut etcd's p99 fourfold; on the idle
machine the gain is barely visible. And collecting garbage less often was expected only to help, but at GOGC
1600 it gave the worst waits of all.

## A commit for each revocation was unfair

PostgreSQL levelled off at 7,000 to 9,000 updates/s whatever the setting. Every update cost two commits, the
second for a revocation that nobody waits for. Now all revocations that are waiting go in one write, for both
peers. On the busy machine PostgreSQL then held 7,500/s with a p99 of 17.5 ms and kept up with 12,000/s
(p50 15.8, p99 67.5). The tuning above has not been repeated since; `testing/compare/tune.sh` does that.

Updates stay one conditional write each, which is the design being compared. A client that merged them into
multi-row statements would raise PostgreSQL's highest rate, by an amount that was not measured.

## Is the player the limit?

That PostgreSQL's ceiling ignored the number of connections also cast doubt on the player. `--systems memory`
plays against the same signer with no servers, and so shows the player's own ceiling on any machine. Read a
peer's highest rate beside it.

The signer's work runs on tokio's blocking pool. Threads on a lock-free queue (45f633f) were timed against it,
three times each in turn, at a load average of 100 to 150:

| p99, ms | 3,000/s | 10,000/s |
| --- | --- | --- |
| blocking pool (kept) | 10.3-11.6 | 453-1,267 |
| lock-free queue | 18.8-26.1 | 60-965 |

That settles little. The pool stays because it wakes its workers as a replica does, with a mutex and a
condition variable.
