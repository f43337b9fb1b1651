# Where the pages of 0.5.0 disagreed

**The problem.** A reader who had not written the code listed 46 places where the pages contradicted each other, or promised less than the design's brief. The rule was to make the code keep the stronger promise where it safely can, and then to make both pages true.

| kind | outcome |
| --- | --- |
| Less than the brief | The late third of a mass close is fixed. The rest are [what no design can fix](../docs/promises.md#what-no-design-can-fix), a wait that costs only time, a limit of speed, or a [known issue](../README.md#known-issues). "Strict order" now says that the newest number may come again. |
| One page had left out an exception that the other had | The exception is now on both, or the pages had been rewritten by a fix. |
| A page described code that had changed | Rewritten: the disk format, values on disk, what a tombstone keeps, a section that came twice, and the like. |
| The code now keeps the stronger one | No power cut outruns the witness. |

These were not made stronger:

- Three stores that start with neither witness still wait for `attest`. They look just like backups on new machines.
- A penalty needs one replica that holds the revocation, and no rule can stand in for the secret.
- A refusal for `ClusterBehind` still keeps the facts that a replica can check, since they may be all that punishes a cheat.
- A node from an old backup is a covered fault, but channels that the cluster does not guard are outside the promises. It never holds their state.
- An LDK node's `remove` waits on full disks, where one page had said that it always works. It needs an entry in the store's log.
- A pool still needs `pool renew` after a repair. Handing a new standby the seed by itself would put the seed on the network.

"Cheats are punished" asks for three replicas that reach the chain, where one page shows that one will do. The promise stays the weaker, since a lone Bitcoin node may be wrong.
