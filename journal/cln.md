# Guarding an unmodified Core Lightning

## The problem

Nobody could use a cluster without writing a node. Core Lightning lets its daemons be replaced, but a prototype had shown nine ways in which a replaced `hsmd` alone loses money.
It met them with a tap on the peer's socket, a plugin, and checks on each commitment that it was asked to sign.

## Where to judge

| option | what came of it |
| --- | --- |
| At each signature, as the prototype did | The node has stored the commitment by then, so a held refund stalls the whole channel. The tap races the request, and a fulfil that lost the race looked like a refund. Nothing can cap the node's fee rate. |
| In the hook `htlc_accepted` | Not built. It costs `lightningd`'s one thread a call for each HTLC, and does not see what another plugin forwards. |
| On the socket from `lightningd` to `channeld` | Chosen. Each order passes before anything that it causes, so there is no race. One refund can wait while the others go on. It also works for unguarded channels. |

The price is that the connector reads `channeld`'s first message, which is internal and long. So it accepts one version.

## Which refund to hold

The prototype compared totals for each hash. On paper that loses money: a second HTLC with the same hash, forwarded over an open channel, counts as cover for the first.
Holding by hash alone lets any payer stall a channel. So in the rare case that a closing channel may owe for the hash, the connector asks the node where this HTLC went.
An HTLC that expires too soon to have been the source is never held. One gap stays: a second payment of a paid hash, which the node failed just before a reconnect, closes its channel. No funds are lost by that.

## A tenth loss

`onchaind` reports every HTLC as missing from a close that it does not recognise. Holding the refund saves a forward, but the node's own payment then read as failed while its payee claimed 500,000 sat.
That finding now waits for the cluster's word. As a result a forward is settled upstream too, where the first design had to close the incoming channel.

## An old database

The plan was to let it resume, and to forward nothing old. It now follows [the LDK connector](ldk-recovery.md): it does not start, and `recover` closes everything.

We expected a recovery to collect on an unguarded incoming channel as well, and a scene refuted that. If the forward has been settled off chain since the backup, the cluster has dropped the preimage, since no channel of its own needs it.
The 500,000 sat were lost, as on a stock node. That was first stated as a limit, and a review [mended it](bugs/cln-recovery-drops-preimage.md) with values.
Keeping the preimage alone would have made things worse: a node that knows one closes the incoming channel, [perhaps at a revoked commitment](bugs/cln-recovery-publishes-revoked.md).

## What the cluster did not need

| planned addition | why not |
| --- | --- |
| The depth of an HTLC's timeout | It would end a hold three blocks sooner. A hold no longer stalls anything, and six blocks is the safer depth. |
| An announcement from any one replica | The Rust client had it already. One was signed with three replicas dead. |
| Any secret that is released already | The journal has to be flushed at each commitment anyway, and takes the last two secrets along. So no safety rule changes. |
| A dry run of the limits | The connector calls the writer's own `Ledger::admit`. |

## What ran

All of it ran on Core Lightning 26.12.1, with debug builds and the simulated chain.

In the storm, 10,113 payments went through 54 kills of the node, 33 of a `channeld`, 38 of up to three replicas and 24 hang-ups. No channel closed, and the balances and the swept coins were exact.
It is `testing/faults/tests/test_cln_storm.py` with `CLN_PAYMENTS=10000`.

The recording's replies come back byte for byte after each of 214 crashes. Each mutant is caught with no Core Lightning. These are the nine rules:

| rule left out | under the script | on Core Lightning |
| --- | --- | --- |
| Save the payee's preimage | the payment is lost on chain | 500,000 sat are not collected |
| Overhear `onchaind` | the same | the same |
| Fail nothing that can be claimed | the refund goes out | the payer is refunded, and the payee claims |
| Refund nothing that was earned | a paid HTLC is forwarded | 500,000 sat are not collected |
| Show the cluster our secrets | a revoked commitment is published | not run |
| Keep the node off a guarded coin | the node dies | not run. A withdrawal of that coin fails by itself, so our check of withdrawals was deleted |
| Resume no old database | the node starts | not run |
| Ask before a forward | the forward is made | the same |
| Connect in succession | a copy takes over | the same |

The last four scenes stop at the unsafe act, and do not follow the coins.

## Speed

These are forwards a second between two LDK nodes, over 4 channels with 24 in flight, in alternate runs of 6 or 8 s. The 32 cores were at a load of 45 to 180, so they are rough.

| files | stock | guarded |
| --- | --- | --- |
| in memory | 134, 108, 125 | 113, 104, 102 |
| on a busy disk | 14, 17, 17 | 16, 17, 26 |

`lightningd` took about 6 ms a forward either way. The signer took 4.7 to 5.2 ms, of which 56% was in the kernel, mostly for wake-ups, and 2% in the journal's library.
With one thread in place of two it takes 4.1 to 4.2 ms. The aim of 0.9 of the stock rate is not shown, and 1,000 channels were not measured.
