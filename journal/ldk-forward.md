# A forward in two commits

The manual is [docs/ldk.md](../docs/ldk.md#the-store), and today's figures are in [docs/performance.md](earlier-figures.md#a-fleet-of-ldk-routers).

## The problem

A forward waited for three commits in a row: for the payer's signature, its revocation, and the outgoing commitment. Each began with LDK encoding its whole manager, which stops every channel for 5 to 6 ms at
1,000 channels. At 19 payments a second a router made 80 commits a second, so most things arrived during an encoding. Even the cluster's answer to a step waited out the next one before it left for the peer.

The aims were 0.7 of release 0.4.0's hop, and 0.5 of its replicas' CPU.

## A revocation without a commit

| option | verdict |
| --- | --- |
| Complete its update at once, and save it with the next commit | Unsafe. Forwards do wait for that commit, but events do not. The model's run: the peer revokes, the update completes, and the application gets `PaymentClaimable` or `PaymentFailed`. After a kill nobody has the secret. |
| The same, only if the onions are all forwards | The guard would need the node's key, and a key exchange for each HTLC. Not built. |
| **Complete it once the cluster has the fact** | One round trip and no encoding. The cluster is what punishes, so this is the durability that LDK's rule is for. |

`testing/model/src/revocations.rs` has the six rules, and each has a mutant. The one for a refused fact survives. We could reach a refusal only with restored stores, which the writer's proofs have by then stopped.

Two of a payment's four revocations free nothing, and the peer's `commitment_signed` is right behind them. They now ride in that step, or go alone after 50 ms. We first meant to let other channels' steps pass
such a revocation. But dust and twins can hide a new HTLC from the guard. So it becomes an ordinary fact before any commit that could hold a forward, and a wrong guess costs only time.

## A step with its commit: modelled, and not built

"One request and one flush" is unsafe by itself. In `testing/model/src/commits.rs`, one replica takes both. The standby reads the store from three others and misses the commit. Then it, or a freeze, finds the step on the first.
Whoever sees a tail once must adopt it, so the commit has to go wherever the tail does. That is safe with these six rules, and unsafe without any one.

1. A replica takes the step only in one flush with its commit.
2. Every copy of the tail carries the commit.
3. A freeze that chooses the tail saves the commit on three replicas.
4. So does a standby that saves the tail again.
5. A standby saves or vetoes every channel's tail before it reads the store.
6. It first waits for each freeze that is under way.

Freezes would then need room for a node's values on full disks, and a takeover would wait for freezes. The most that it could give was measured by sending the step unsafely beside the commit: 0.90 of the hop and
0.90 of the replicas' CPU, on top of everything below. Between distant zones it would save more, two round trips of a forward's five. We kept the rule that a step follows its commit.

## Letting a commit give way

An encoding now waits until the last commit's steps have been answered and sent, unless the cluster is slow beside the encoding. [An earlier trial](fleet.md#the-hop) of that lost, where a commit took longer than an encoding.

A peer's reply still came just after the next encoding had begun. Waiting for peers would suit only those in the same building. But a `Writer` may fail, so an encoding ends if a message arrives in its first half,
and begins again with that message in it. All giving way stops after two encodings' time. An encoding now takes 0.3 to 0.5 ms longer, and we do not know why.

## What each change gave

One router of 1,000 channels at 19 payments a second, with the variants side by side for 15 s, once, on a 32-core machine at a load of about 120. Equal variants differed by up to 7% in the hop and 1% in CPU.
The switches are in the commit "Try ending an encoding for a peer's message".

| alone | hop p50, ms | commits a second | replicas' CPU for a payment, ms |
| --- | --- | --- | --- |
| nothing | 54.3 | 81 | 32.5 |
| a revocation completes with its fact | 50.8 | 72 | 30.7 |
| a timer no longer starts a commit after another has done its work | 52.9 | 72 | 31.9 |
| an encoding waits for answers, messages and forwards | 50.6 | 70 | 31.4 |
| it waits for messages, and ends for one that arrives | 46.2 | 69 | 30.4 |
| revocations ride in steps | 52.5 | 79 | 32.8 |
| the router's loop sends answers first, and scans less | 53.0 | 83 | 32.5 |
| a step beside its commit, which is unsafe | 52.3 | 74 | 29.3 |

| together, two of each in one later run | hop p50, ms | replicas' CPU, ms |
| --- | --- | --- |
| without revocations in steps | 37.1, 39.2 | 31.2, 31.2 |
| **all that is safe** | 36.0, 38.7 | 30.4, 30.2 |
| and a step beside its commit | 33.4, 34.0 | 27.1, 27.2 |

- The search for repeated claims took each of a channel's 49 secrets for a channel's id. One more field in its pattern took it from 1.7% of the router's CPU to under 0.8%. Every row above has that.
- Letting a payment's last commit wait for company gave a hop of 44.1 against 41.5, and went.
- The rig's peers answer within a millisecond. A distant peer's messages come at any point of a cycle, so ending an encoding will give it less.

## Against 0.4.0

Side by side on the same machine, at loads of about 60. These include the replicas' own savings of the same days. Release 0.4.0 has a cluster for each router, and prints only its busiest replicas' CPU, which is taken five times.

| | hop p50, ms | ratio | replicas' CPU for a payment, ms | ratio |
| --- | --- | --- | --- | --- |
| four routers, now on one cluster, 75 payments a second | 47 to 32, 57 to 40, 49 to 32, 55 to 39, 54 to 39 | 0.68, 0.71, 0.65, 0.71, 0.71 | 31 to 17, 36 to 20, 31 to 17, 34 to 18, 34 to 19 | 0.54 to 0.55 |
| the same before the loop's last change, at a load of 160 | 62 to 45 | 0.72 | 34 to 18 | 0.54 |
| that build on a machine of its own, whose host was busy | 81 to 60 | 0.74 | 46 to 22 | 0.48 |
| one router, 2 a second | 43 to 33 | 0.77 | 139 to 85 | 0.61 |
| one router, 19 a second | 51 to 34 | 0.67 | 34 to 27 | 0.79 |
| one router, 120 a second | 133 to 115 | 0.87 | 12.4 to 10.1 | 0.81 |

The hop is at its aim, on either side from run to run. The CPU's aim is missed. The flushers take 37% of it, and the I/O threads 38%, and more than half of their sum is in the kernel. Checking and signing take 13%. A payment is still six steps, three facts and nearly three commits,
and few of those share a flush.

Sixteen routers with `--cluster-each --rate 300 --seconds 30 --kills 5 --zone-down` cost the replicas 29.6 ms a payment, in one run on that busy host. No channel closed, and the coins were right.
On one cluster there is no figure. [A fault of the rig](bugs/fleet-bootstraps-for-each-router.md) stopped that run.

## What a patch of LDK would give

A busy router's cycle is now about 15 ms: 6 for the encoding, 0.8 to compare it, 3.5 for the commit and the steps, and the rest in LDK's messages and scans. A hop is two and a half cycles.
A trial in which each channel kept its encoding until it changed cut an encoding to 1 ms, and 0.4.0's hop to about half. We estimate that it would take today's from 32 ms to about 15, since the router would no longer be busy.
A call that wrote only the changed channels would also save the comparison. Lists of the monitors and channels that have something pending would save a sixth of the router's CPU.

## Wrong guesses

- We expected the third commit to be the main loss. A busy router loses more by just missing encodings, and the commit that is saved is soon taken by another payment.
- We blamed the slower encoding on a `write_all` that can fail. Letting only writes of four bytes fail gained nothing, even together with indexing the chunks after the commit had left: 36.9 and 39.0 ms against 36.9 and 38.6.
- A build without LTO made the encoder's copies look like a fifth of the router's time, for [the second time](fleet.md#wrong-guesses).
- Three runs of twelve variants were thrown away, because the host took up to half of the virtual machine's time.
