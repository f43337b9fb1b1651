# The node keeps a static backup, and no call waits for it

**The problem.** A trial kept exactly the backup that the manual prescribed, for 1,292 channels, and then lost all five stores. A peer closed honestly, and our 100,680 sat stayed unspent.
The keys derived from a random id that only the stores held, and no command took one.

**Payment keys.** A new channel's is one of 1,000 that derive from the seed alone, as in LDK 0.2. That is why the backup may lag: a channel that it lacks still gets its balance back.

| how to tell an older channel, which keeps its own key | result |
| --- | --- |
| A tag in the id | Old ids are 64 random bits. With 24 bits of tag, one cluster in 400 of 40,000 channels has an old id that bears it. |
| The birth | An upgraded cluster would never get the new keys. |
| **The channel's own parameters** | An opening may name either key, and a sweep uses the one that it named. A replica on a lost store gives no keys for a channel that it lacks. |

The replicas look for the 1,000 scripts too, in the scan that finds the fee wallet. Deriving them would have cost the simulator its time at every restart, so a process does it once.

| who keeps the file | result |
| --- | --- |
| A command on a timer | It needs the operator's care. It is kept as `backup save`, for a second copy. |
| The replicas | It is lost with them. |
| The writer, before it answers an opening | A full disk on the node would stop openings, and an LDK node is meant to need no disk. It would gain only the listing of a channel that is milliseconds old. |
| **The writer, just after** | One place serves the gateway, the Rust client and LDK. An update costs one test for an opening. |

**The format** is a line for each fact, each with its own checksum, so damage costs only those lines and a new channel is one append. The file is not encrypted, since the node has no key that the seed could open.
It has no opening height, because the Bitcoin node's index finds a spend from the outpoint alone. Its first line names the node, and a later format can add a line for that node's secret. A channel leaves only for a tombstone, since an absent one may be lost.

**With a million channels,** in a debug build on a busy machine, with a generated file beside a small cluster:

| | |
| --- | --- |
| The file, with every peer named | 653 MB |
| The gateway reads it at each start and every hour | under 3 s of CPU, and 95 MB more memory |
| `backup verify` | 2.9 s |
| `recover` has listed them; has looked them all up again | 25 s; 49 s, with a peak of 3 GB |

Rebuilding a file of that size from a cluster was not measured. Its pace allows at most 1,600 channels a second.
