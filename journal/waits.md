# What users wait for, besides an update

Only an update's wait had been watched, and a list of 400,000 channels through Python turned out to take a minute. So everything else was timed too, through
every interface, and the worst waits were mended.

## The method

```sh
cargo bench -p quorumwatch --bench waits -- --channels 1000000 --python PYTHON
```

It starts five replicas with their stores in memory, and opens funded channels with random ids and no HTLCs. Each row is the median of nine samples, or of as many
as begin within 4 s. A command's time includes starting its process. *Before* is the commit "Time everything that users wait for…", and *after* is "Close a channel that is named by its id…".
The gateway had a thread in common with its writer, [since given up](gateway.md#the-cpu-of-a-single-call), in every column but the first.

Both builds had `opt-level = 2` and no LTO. They ran on a 32-core virtual machine whose other work held the load average between 50 and 170, so **a difference under a factor of two means little**.
At a million, old and new clients took turns on one cluster. Where a row was timed several times, the table has the median and the range of those runs.

## What does not grow with the channels

In ms, before any change. None of these was worked on.

| at 1,000; at 1,000,000 | Rust | gateway | Python | asyncio | command |
| --- | --- | --- | --- | --- | --- |
| an update with 400 HTLCs | 10; 17 | 13; 10 | 13; 10 | 13; 10 | |
| an update with 966 HTLCs | 17; 25 | 18; 18 | 18; 18 | 24; 16 | |
| a freeze | 2.0; 1.5 | 2.2; 2.6 | 2.4; 3.0 | 3.5; 3.0 | below |
| a read, or `channel show ID` | 0.4; 0.6 | 0.6; 1.1 | 1.7; 1.8 | 1.6; 2.3 | 75; 149 |
| the status | 0.3; 1.3 | 0.6; 1.3 | 2.1; 1.6 | 1.7; 2.0 | 57; 76 |
| a takeover or a start, until the first update | 12; 11 | 63; 67 | | | |

A scrape of the gateway's metrics takes 0.1 and 0.3 ms, and of a replica's 0.2 and 0.4. Each process pays about 50 ms at its start, and a profile of `status` is led by the TLS library's
gathering of entropy from CPU jitter. That was left as it is.

## What grows

| | 1,000 before, ms | after | 1,000,000 before, s | after |
| --- | --- | --- | --- | --- |
| `backup save` | 941 | 77 | 1,036 | 22 (11 to 25) |
| a writer's backup on a new host | 996 | 1,004 | not run: its pauses alone add up to 664 | 124 |
| a list in Python | 86 | 6 | 60 | 8.9 (2.5 to 16) |
| a list in asyncio | 37 | 5 | 47 | 3.1 (2.1 to 8.8) |
| a list from the gateway's `List` | 7 | 4 | 6.2 (2.1 to 6.9) | 3.1 (1.4 to 34) |
| a list in Rust | 4 | 3 | 11 (1.8 to 17) | 3.0 (2.6 to 4.7) |
| `channel list` | 79 | 76 | 12 (10 to 20) | 5.8 (4.4 to 10) |
| `channel list --json` | 74 | 76 | 8.3 (8.1 to 8.9) | 6.6 (3.9 to 8.6) |
| `channel show TXID:VOUT` | 80 | 73 | 9.8 (6.9 to 61) | 4.2 (2.2 to 9.5) |
| `close ID` | 81 | 68 | 9.3 (4.5 to 11) | 0.10 (0.06 to 0.14) |
| `close TXID:VOUT` | 78 | 74 | 8.6 (5.1 to 9.9) | 3.9 (2.5 to 4.4) |
| `close ID ID`, which prices every close under way | 83 | 76 | 8.3 (7.4 to 9.1) | 2.9 (1.3 to 11) |
| `backup verify` | 83 | 77 | 13 (7.5 to 14) | 8.5 (6.6 to 17) |
| a writer's check of its backup, after a start | 999 | 1,001 | 53 | 55 |
| a replica's restart, until it votes | 185 | 166 | 3.8 (2.7 to 4.6) | unchanged code |
| the same, until `status --wait` ends | 686 | 694 | 9.2 (7.1 to 12) | unchanged code |
| a restart of all five, until then | 744 | 697 | 9.0 (8.8 to 11) | unchanged code |
| a rebuild from empty, until it votes | 623 | 625 | 15 | unchanged code |
| the same, until `status --wait` ends | 739 | 731 | 17 and 20 | unchanged code |

Lists of both builds now and then took five to ten times their usual time. The likely cause is that a worker of low priority makes each page, on a machine with no idle core. That was not confirmed.

## What each change gained

- **A backup asks for 256 openings at a time.** It had read each channel's whole record from a majority, 32 at a time with a pause of 20 ms. A saved opening never changes, so one replica's word
  for it is enough, and only an undecided one is still read. `backup save` no longer pauses, since the replicas pace an operator anyway. The two parts were not timed apart, but the writer's row keeps its pauses.
- **`ListPages` puts a page in each message.** Python spent about 50 µs on each message. `List` stays for its callers.
- **`close ID` looks up one channel.** It had listed them all and built a map of two million names. The other commands keep only what they need, so `channel list --ids` takes 89 MB in place of 318.
- **Tables are laid out in 15 lines.** The library that did it took about 4 s for a million rows, judging by the gap between the table and the JSON.
- **Three pages are on their way at once.** The guess was that a list waits for round trips, and that this would make it three times as fast. With 1, 2, 3, 4 and 8 pages, `channel list --ids` took 5.6, 4.7, 4.6, 3.5 and 3.3 s,
  and the old build 4.9. The client's reader needs 1.7 s to decode and merge five copies, and a replica gives operators a quarter of its I/O thread, of which they need 0.45 s.

Pages delay the updates of the writer that asks for them. Three turns of 3 s at 3,000 updates a second, with Python listing over 40,000 channels without a break:

| the gateway's pages at once | the updates' p99, ms | lists in a turn |
| --- | --- | --- |
| no list | 4.3, 4.2, 5.0 | |
| **1** | 7.5, 6.4, 4.7 | 15, 16, 19 |
| 3 | 9.5, 13.2, 4.1 | 24, 22, 37 |

So the gateway now asks for one at a time, and its three rows above, which had three, will be about half as long again. Every list was in order and held all of the one before,
also in a run over 100,000 channels in which one replica was killed and another paused.

## What is left

- **A search by funding output lists every channel.** An index in the replicas would make it as quick as one by id, for some memory on each channel.
- **A restart** spends about 1 s loading on all cores, and 1.5 s on one core in about ten passes over the records. Its watcher then takes 4 s to index them one by one, a third of that in B-trees, before it follows the chain.
- **A writer's backup is paced,** and no call waits for it. But a new writer reads the whole file, which takes seconds at a million channels, before it adds a line. Writers that ended sooner left 54 openings out of it, which the next check adds.
