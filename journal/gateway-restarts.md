# A restart is not a takeover

Every start of a gateway took a new epoch. A gateway that a standby had replaced stayed up and refused calls, but one crash later its supervisor made it the writer
again, and the old node force-closed a channel of the standby's.

| option | result |
| --- | --- |
| Never take over without a flag | The flag ends up in the unit file. Every failover written for 0.2.0 breaks |
| Write a note when the gateway is fenced | Misses the usual case, in which the gateway is down or cut off while the standby starts |
| Remember the last epoch, and compare | A crash between the announcement and the write fences the gateway by its own epoch |
| Keep the history of writers in the cluster | Needs no file, but changes the disk format and every rejoin |
| **Put a lasting mark into the epoch's random half, and follow only that mark** | The mark is flushed before any replica hears it, and nothing changes on the wire |

An epoch's random half is then 32 bits of mark and 32 fresh ones, so two runs of one gateway that bid the same counter collide once in 2^32.

A standby's bundle is usually a copy of the first node's, with the file in it, and its first start must take over. The file therefore records its own inode and creation
time, and a copy counts as new. A host name would change with each container, and a path is the same on both hosts. So a bundle that is restored from a backup takes over too.

A bid would make the rightful writer take a new epoch and read every channel again, at each turn of a crash loop. So the restart first asks for the lowest epoch,
which raises no promise. `--allow-takeover` exits after clearing the file, so that it cannot be left in a unit.
