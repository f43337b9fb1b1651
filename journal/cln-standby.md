# Losing a Core Lightning host closes no channel

## The problem

A trial as a routing operator found two ways to have every guarded channel closed by force, where a stock node loses nothing.
With PostgreSQL and the cluster both current, a standby whose journal file was a few seconds old could only `recover`. And after one start without the connector's lines, both peers closed within six seconds.

## Where the journal lies

The journal has our newest commitment with the peer's HTLC signatures, which no command of the node shows. It also has the last two secrets, which can prove a cluster old.

| option | what came of it |
| --- | --- |
| A file, as in 0.6.0 | A dead host leaves no copy. |
| The cluster's values | Not built. They go back with a restored cluster, and a start would need a majority. |
| No journal: save each step before the node stores it | Not built. A plain crash would look like an old database. |
| The node's datastore | Chosen. It is replicated and backed up with the tables that it must match. |

It is not cheaper. In the prototype a lone forward took 28 database commits in place of 24, and with 16 in flight 4.8 in place of 4.1. The local flush goes. Rates were not compared, since the machine was crowded.

What must outlive a restore stays in the host's file: the unguarded commitments that were revoked or signed, that there has been a recovery, and each guarded channel's last secret.
The first version gave that last one up, as a limit. A test then [published a revoked commitment](bugs/cln-database-and-cluster-restored-together.md) that the file of 0.6.0 would have prevented. The secrets are now copied once a second, so no update waits for them.

Three things followed from writing through the node.

- **No row can be awaited while `lightningd` waits for the signer.** A forgotten channel's row is written after the reply, so a start takes a channel in `listclosedchannels` for abandoned.
- **The datastore has no transactions.** Rows count only beside a header, so the migration writes that last. A recovery marks the header first and clears it last. The tests crash between every two rows of both.
- **A host with no `gossip_store` asks for announcements before any command works.** With the stock signature, `gossipd` rejected our channels. The signer looks the channel up in the cluster by our funding key. A host with its folder has a copy of each signature, so it still starts with no replica.
  The first version matched either funding key of the text. The peer chooses one of them, and a test whose peer reused a key showed that.

The plan was to copy the old file after the checks that need no cluster. But a database that lacks only a forward passes those, and the only file would be dropped for its sake. So the migration waits until the start is level.

With a new folder, an unguarded commitment must not be signed before the cluster has judged the database. The signer cannot wait, since the judging needs commands, and a false signature is not asked for again until the next start. So such a start needs a majority. It needed one for `takeover` anyway.

## Fencing

Each of the node's transactions raises `data_version`, and a node that finds another value aborts. That stops a replaced node, also on its unguarded channels. But it lets whichever node opened the database last win.

| option | what came of it |
| --- | --- |
| Refuse in the plugin | A replaced node that was restarted killed its healthy successor, since it writes before any plugin starts. |
| Hold `hsmd_init`, which precedes the database, until no writer is heard | The prototype survived 24 kills, and forwarded after 5.4 to 6.5 s. But by reading, a host that its supervisor restarts hears the same silence as its standby, and both go on. Nobody is heard either while the winner loads its database. |
| Also take the cluster over inside `hsmd_init` | Chosen. The takeover names the writer that fell silent, so one bid wins, and the winner is heard from then on. |

That takeover precedes the check of the bundle against the database. So the seal carries a fingerprint of the bundle's name, and a standby compares it first. It [takes no secret without a seal](bugs/cln-standby-with-a-plain-secret.md).
A host with no mark was to refuse if it heard a writer for 5 s, which costs every restart 3 s. It asks who the last writer was instead, and waits for nothing.

`test_cln_standby.py` killed a router 100 times with 16 payments in flight, and deleted its whole folder each time. Half had an added bundle and half an unguarded channel. In 50 the lost host came back at once and raced its standby, and 24 lost the primary database too.
**The first new payment arrived after 6.7 to 8.6 s, with a median of 7.7 s.** No channel closed, both stayed announced, and the books were exact after 4,525 payments. Nothing reconnected the peers for it.
That was Core Lightning 26.12.1 and PostgreSQL 15 with debug builds, two scenes at once on five cores of a busy machine. Five seconds are the silence. The prototype's test had reconnected the peers itself.

## The seal

| option | what came of it |
| --- | --- |
| Move `hsm_secret` away | Not built. The node would make a new secret, and a backup job would copy that over the real one. |
| A prefix that the stock signer rejects | Chosen. Backups stay whole, and it travels to a standby. |
| Give the stock signer a plain copy in the connector's folder | The prototype did. That puts a secret which was linked to an encrypted disk on another one, and two copies can differ. It now reads a file in memory. |

`leave` asks the running node, since the cluster alone cannot tell whether the database still needs a guarded key, and a peer that never funds would block it for ever.
