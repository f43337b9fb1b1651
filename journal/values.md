# Values

## The problem

A guarded LDK node kept two stores that could disagree, its own disk and the cluster, and its machine was the one failure that
stopped every payment. For the cluster to be its only store, the cluster must hold bytes that it cannot check: about 30 MB at
1,000 channels and 1.5 GB at 40,000. They need a channel's guarantees, a put must share a flush with the update that follows it,
and a standby must read them all within its 2 s.

## What the cluster holds

| option | verdict |
| --- | --- |
| Named keys, with commits over several | Rejected on paper. A commit over several keys needs a second Paxos instance or a log with its own recovery. The LDK store builds both from plain registers. |
| A value as a channel with an opaque state | Rejected on paper. A tail needs a read before the first write and a receipt after it, and holds two copies of the bytes. Every list, count and claim would have to skip such channels, and each channel's record would grow. |
| Values under reserved channel ids | Rejected on paper. Channel ids are any 64 bits, and stored ones must stay valid. |
| A register for each number, where the highest stamp wins | Chosen. |

There is one writer for each epoch, so a stamp orders puts with no read first. The price is that a put which was never acknowledged
may be missed by one read and seen by a later one. Closing that gap would take a write to every id at each takeover.

The shared code needed only a wider key. `RecordId` is a channel or a value, and the change log, listings, the fetcher, the rejoin's pages,
checkpoints and the rewrite of a damaged table all go by it. A channel's record and its encoding did not change.

## A put needs only a trusted promise

An update needs a replica that is trusted for its channel, because it must follow the saved state. A put follows nothing. What a
doubted replica may have lost is older values, which the put replaces, and its promise, which the first page of a rejoin restores.

Values sort after channels and never share a page with them. So a replica that has 1.5 GB to copy votes on updates and puts after
its channel pages, and only reads wait for the rest. The alternative was a page of its own for each value that a writer asks for, as
channels have. It would copy bytes only to overwrite them.

The model of one value finds no violation with this rule, and finds one when a put does not wait for the promise either.

## Reading

Bytes from a majority would move 4.5 GB to read 1.5. So stamps come from a majority, and each value's bytes from one replica that listed the
highest. There is one way to recover from a lost fetch, a dead replica or a replaced disk: list the page again, and keep the bytes that came.

A write-back keeps the value's stamp. Under a new one it could replace a put that the same writer makes during the read. Freed values are
written back too, or a later read could bring back what they replaced.

The first three answers often include a replica that is behind, which would have the writer send back everything that it lacks. So when
they differ, the read waits up to 20 ms for the other two.

A page is 8 MiB and is fetched all at once, which makes it the window as well. Listing the next page meanwhile was not built: that saves one
round trip in every 8 MiB. Reading 10,000 values of 3 KB took 0.18 s, and 24,000 of 64 KB took 6 s from five replicas and 5 s from three.
Those are single runs of `TMPDIR=/dev/shm cargo test --workspace --test sockets time_puts -- --ignored --nocapture`, in the dev profile over loopback, on 32 cores at a load of about 90.

## Order

- **One put in flight for an id.** A writer that outbids a dead rival stamps its pending puts again. An old put could then rise above a newer one that
  had already been acknowledged. So a new put takes the place of the one in flight, and ends both calls.
- **Puts go with the small frames.** A link lets small frames overtake those of 16 KiB or more, so an update would have been flushed before the
  node's own record of it. The price is that an update waits behind the puts made before it, so the node paces its large ones.

Seed 387151 failed "puts keep their order" through a fault of the simulator. Two puts to one id were queued in order, with rising stamps, for
r2 to r4. Then r0 came back, and only the later was queued for it. The simulator sends replica by replica, so the oracle met the later put first.
It now sees puts as the writer queued them, and its check is unchanged. The order of arrival does not matter, since the highest stamp wins.

## Limits

The writer judges the total, by what three replicas report. If each replica judged for itself, some could store a put that the rest refuse, and
*refused* would be untrue. A replica's own stop lies 1 GiB higher, and is only ever "not now".

The flusher's queue was bounded by a count of writes, which for the largest values would have been 16 GiB before a slow disk refused
everything. A value now counts as one write for each 2 KiB.
