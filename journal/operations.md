# Operating the cluster

## The runbook, under load

`deploy/drill.py` takes real processes through each procedure while `replay` sends 3,000 updates a second
over 40,000 channels. One run at f4f702b, on 32 cores shared with other work (load average 30 to 40, so the
waits are noisy). All 269,901 updates were saved and no promise was broken.

| procedure | took, s | p50, ms | p99, ms | longest, ms |
| --- | --- | --- | --- | --- |
| none | 4.0 | 1.6 | 7.1 | 11.9 |
| restart all five in turn | 6.3 | 1.6 | 7.3 | 20.4 |
| rotate the authority, with 6 s for old connections to be rechecked | 6.4 | 1.2 | 5.2 | 13.0 |
| replace a machine with an empty one | 1.9 | 4.7 | 19.0 | 30.3 |
| put an old store back | 2.6 | 0.8 | 3.3 | 7.4 |
| all five lose power, and one its disk | 3.3 | 1,056 | 2,373 | 2,475 |

The drill stands in for systemd with signals, and for a reboot by deleting the witness. The units passed
`systemd-analyze verify`, and we took that for enough. When they first ran under systemd, [no replica started](bugs/units-never-start-on-debian-12.md).

## The witness is in /run

A replica's default is `/dev/shm`, which needs no set-up but which every user can write to. The units use
`RuntimeDirectory`, which is private. systemd deletes that when a service stops, which would turn each upgrade
into a rejoin, and a restart while two others are down into an outage. Hence `RuntimeDirectoryPreserve=yes`,
which a test pins.

## A list of channels is checked whole

A close cannot be undone, so a bad line stops the command before the first freeze. Ids must have all 16
digits: a spreadsheet strips leading zeros and rewrites some ids as numbers, and guessing could name another
channel. A header line is refused and not skipped, because a mistyped first channel looks the same. Checking
against one replica's list was the first version. That replica may not have a channel that has just opened, so
an id that is missing from it is now read from a majority.

## What using it showed

- `status` called a healthy replica unreachable in 29 of 60 runs. The client counted as connected with three
  links up, and the other two were asked before they had been dialled. It now waits until each has been tried.
- `init` failed after writing the bundles when the layout named a password file, which cannot exist yet. It
  needed only the seed, and now loads only that.
- promtool 2.42 rejects the OpenMetrics `info` type, so `build_info` is a gauge.

## Smaller choices

- Installing the package restarts nothing, since hosts that did so together would stop the cluster.
- `status` counts towards its margin only the sound replicas that the node reaches, and keeps one that watches the chain. While no node runs, its links are unknown and all count.
- A withdrawal checks again after the operator's answer. If the reserve has grown by up to a tenth meanwhile, it sends that much less. A transaction takes about 1,470 UTXOs. With no fee estimates, it goes by the lowest median feerate of the last three blocks.
- The ledger's `node:` and `id:` prefixes make a spreadsheet keep those columns as text.
- A reader that leaves early, such as `head`, is no error: a server goes on, and a command finishes its work. Only `status --watch`, `trace generate` and a starting `up` stop.
