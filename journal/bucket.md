# Where marks are kept

## The problem

[Marks](marks.md) need a compare-and-swap outside the five machines, which no answer may wait for, and which an operator cannot set up wrongly in silence. A memory that lies on a replica's own machine, or a server that ignores the condition, would vouch for every image.

## The store

| option | verdict |
| --- | --- |
| `object_store` with only its `aws` feature | Chosen. It adds 44 packages to the lock file, of which about half are built on Linux |
| Its local backend for the folder | It has no conditional update, so the folder is ours: a lock, a comparison, a rename and two flushes |
| Overwriting one sector of the file in place | It would save a flush. Not built: a test or an operator that copies the folder could read half a mark |
| Its own search for keys | Refused. With no keys it asks a cloud's metadata address, so a slip in the bundle would have sent requests to whatever answers there. The client is built only with keys in hand |
| Its own retries | Off. A retry of a put that had landed is refused by its own first try, and the next mark is a retry anyway |

Each call runs on a thread that can be left behind, since a network share or a name server may hang for ever. While one hangs, later calls fail at once, so threads do not pile up.

Three things in the library were surprises:

- It reports a missing bucket as a missing object, and on a put as a refused condition. Only the server's error code tells them apart. Otherwise a mistyped bucket would have looked like an emptied one.
- Its errors carry the server's whole reply, and AWS's reply to a bad signature echoes the request with its session token. Only the status and the code are kept.
- It loads the host's certificates even for plain HTTP, and fails where there are none. They are now loaded only for HTTPS.

We also guessed that it would panic at a key that no header can hold. It returns an error, which only fails to name the key.

A put to SeaweedFS 4.18 on loopback takes about 5 ms, and all of `--check` about 50. A new server holds its second put for 13 s, which our tests first took for a slow bucket.

## The default

We first meant to edit each of the eight places that lay out a local cluster. Deciding it when the file is read is one rule, and also covers files that earlier releases wrote: off mainnet, five loopback addresses get the folder beside the bundles. A pool's agent resolves it from the host's bundle, so that a successor finds its slot's object.

On mainnet a folder is judged by its file system at every call, and not only by `--check`. A share that is not mounted leaves a bare folder on the machine's own disk, which an image would take along.

A replica on mainnet starts without `marks`, although `--check` refuses that file. Refusing the start would have turned a missed upgrade step into five replicas that punish nothing.

A bucket on loopback or on one of the five hosts is refused there too. We had left that to the docs, for the sake of a local tunnel, and a tester pointed out that it is the very case of the folder.

## Changing buckets

Our first procedure was to edit the setting and restart. It [let earlier images pass for ever](bugs/old-bucket-vouches-for-images.md), since they bring the old setting back. Telling the operator to empty the old bucket would have made the safe way a step to remember, so the replica voids its old object itself.

## Being ready

A replica that has just rejoined is trusted a moment before its first mark lands. A blackout in that moment needs `attest`, and an operator who reboots hosts in turn would meet it. So `status --wait` also waits until the first mark has landed or failed. `/readyz` does not, since a pool's moves go by it and must not wait for a bucket.

## Scenes of images

Whether a mark lands between an image and the cut is a race in a scene that takes under a second. A longer period would have decided it, but would have tested a setting that nobody runs. Each scene now puts the marks back as they were at the image, which is what a bucket that took no put since would hold. Its twin waits for a mark.

With the rule in, 11 of 199 scenes with reboots or restores failed. Nine ended in the way back, and two had lost that race.

## The drill

`testing/faults/blackouts.py` gives each replica two ext4 images. A power cut shuts them down without a flush, and a snapshot is a copy of both images while they are frozen. Its first full run had a development build, SeaweedFS, and five cores that builds and other tests also used:

| | passed | median | longest |
| --- | --- | --- | --- |
| Blackouts, from a random wait before the cut until every channel has saved again | 100 of 100 | 2.6 s | 12.5 s |
| Restores of three to five images, with the real disks' return | 100 of 100 | 7.7 s | 15.3 s |

It saved 60,670 updates, and 96 of the cuts took the gateway too. The longest blackout was the first, which met the server's slow start.

Two more runs of 50 and 50, side by side on the finished rule with seeds 2 and 3, passed too, with 59,837 updates. Their medians were 1.9 s and 6.2 s. No run has failed.

Its limits: the load is four channels from Python, the bucket is never cut, and the replicas are killed just before their disks, so no flush is cut in the middle. The simulator covers the last two.
