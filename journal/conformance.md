# Reading the code against what it relies on

The tests share the code's assumptions, so the code was also read against the specifications and sources
themselves. The question throughout was what a counterparty could legally do to cost us money.

| code | read against |
| --- | --- |
| `channel`, `signer`, `claims` | the BOLTs, at their own repository's commit a377265: BOLT 5, BOLT 2's closing and HTLC deadlines, BOLT 3's closing transactions and dust limits. Commitments and scripts rest on BOLT 3's vectors and the comparison with LDK |
| `store` | `lsm-tree` 3.1.10: ingestion, table writer, manifest, recovery, and the order of deletion in a merge |
| `ldk` | `lightning` 0.2.9: the contracts of `ChannelSigner` and `EcdsaChannelSigner`, when a channel asks for a secret, and what a monitor makes of a commitment that it does not know |
| `bitcoind` | Core's published RPC help, in the versions listed below, and its mempool checks in a copy of `validation.cpp` that has the cluster mempool |

## Mismatches, all fixed

The first seven were each shown by a test that failed before the fix.

| what was wrong | the cost | the fix |
| --- | --- | --- |
| Received HTLCs with one hash share a script on the counterparty's commitment, and all were given the earliest expiry. The channel was pruned 100 blocks after it | A later twin's preimage found no channel, and that HTLC was lost. Whoever routes both can arrange it | The channel is kept until 100 blocks after the last twin |
| A spend that was no commitment counted as cooperative if the channel was frozen, or if it paid us anything. But every spend freezes the channel | A theft with a leaked seed became a cooperative close, and the channel was pruned. BOLT 5 requires a warning | Its outputs must be terms that the signer would accept |
| A mempool transaction counted as ours if one output paid us | The counterparty could add dust for us to a large, slow HTLC claim, and we took its fee for our own bid and waited | A sweep is ours if every output is, and an HTLC transaction if it has the witness that only we can make |
| The LDK signer sent our commitment before LDK had persisted it, and LDK takes the HTLCs of a commitment that it does not know for failed | After a crash and a close, the node refunded an HTLC that the peer could still claim | It is sent when LDK asks for the secret. See [ldk.md](ldk.md) |
| The preimage of a payment to the node was not kept across a crash | The payer could time out a payment that LDK had reported as claimed | It is in the node's store until the cluster has it |
| A close was taken to have a funding output. BOLT 2 lets a funder never publish it | The claim stayed late for ever, so the deadline alert never ended, and as the most urgent it kept a fee coin from real closes | Once the node says that the input is missing, the claim has no deadline |
| An error in a call that sends or surveys was dropped | A node with too short an `rpcwhitelist` seemed healthy and sent nothing | It raises the alarm for a claim that cannot be sent |
| `scantxoutset` lists a miner's reward before it can be spent | Mined to the fee wallet, it is the largest coin, so a replica that had just started would choose it for every close | The scan leaves it out |
| `chain` and `initialblockdownload` were parsed and never looked at | A replica whose node was on testnet, or years behind, saw no cheat and reported good health | Either is an error, and raises the alarm for not watching the chain |
| The engine deletes the files of older manifests as it opens, and the store flushed the folder only afterwards | A kill between the manifest's rename and its flush, and then a power cut during the next open, could leave a damaged table | The folder is flushed first. No test shows this: it needs a file system that reorders a folder's changes |
| A folder's `flock` was released by closing it, but lasts while any copy of the descriptor does | One store test failed with "in use". The likely cause is a child process that another test was starting | The lock is released explicitly |

## A second reading

It asked what a stranger can do by offering a channel, and what differs on a node that takes minutes to scan. LDK
0.2.9's `funding_created`, `revoke_and_ack`, `channel_reestablish` and forced close were read beside the signer.
Each fix has a test that fails without it.

| what was wrong | the cost | the fix |
| --- | --- | --- |
| The guard knew a channel by LDK's id, which comes from the funding output. LDK shows its signer an offer before it checks that the id is free | A peer could name any of our channels' funding, with a `to_self_delay` of 0, which LDK takes and the cluster refuses. The guard would then force-close the real channel. With that id as a temporary one, it could also divert the signer's answers. The test ends the offer by an operator's close; those two ways were only read | A channel is known by its id and its funding script |
| A peer's word on its funding output was taken for the truth | Named an output that is someone else's, the cluster found its own close invalid for ever, and took the output's spend for a sign of a leaked seed | For an unused channel that the peer funds, an invalid close counts as unfunded, and a spend that does not show the funding script ends the channel. A thief has to show that script |
| `close txid:vout` took either of two channels with that funding | It could report success, and leave the real one open | It takes the one that has been updated |
| A close with no funding counted as a pending claim | One such channel stopped every withdrawal from the fee wallet, for ever | It does not count. Its reserve stays |
| A split's deadline counted from its coin's block | As channels were opened, each split of the old change paid 2.1 times the next block's rate and raised the deadline alert | The deadline moves on every 6 blocks, and raises no alert |
| `status` took the wallet from any replica at the tip | While that one scanned, it showed an empty reserve and asked for coins | It takes the one that knows most coins |
| Core runs one scan at a time, and a spender can be replaced between two calls | Both raised the alarm for a missing index | The first has its own alarm, and the second is tried again with none |

## What held

- The funding key signs five things: the counterparty's commitment, locked until the update is saved; our
  commitment, a cooperative close and our anchor's child, each only with a certificate for that very state; and an
  announcement, whose 174 bytes cannot be the 228 hashed for a funding output or the 197 for an anchor.
- The engine flushes each table and its folder, then the manifest and its folder, then renames `current` and
  flushes again. A commit is one manifest, so it is atomic, and a merge deletes its inputs only after that.
  Sequence numbers resume above every ingested table. The store itself makes the two checks that the engine
  leaves out at open, of the manifest and of whole files.
- The LDK signer defers only calls that LDK allows to be deferred, and repeats its answers.
- Every reason in the client's table is in copies of Core's source with that spelling. Core blames a package's joint
  fee on the child, and a failed package replacement on the whole, as the client assumes.
- Reply fields match the help for `getblockchaininfo` (29, 32), `getblockheader` (24), `getmempoolinfo` (30, 32),
  `getmempoolentry` (27), `estimatesmartfee` (22) and `submitpackage` (30), as do the options of
  `gettxspendingprevout` (31).

## Known, and left

The third and the fourth were taken up later, in [mempool.md](mempool.md) and [doubting-the-node.md](doubting-the-node.md#unfunded-channels).

- `option_simple_close` has another sequence and lock time, and cannot be signed.
- A peer with a dust limit over 546 sat may trim a balance that the signer will not give up. That channel has to
  be force-closed. So does one whose agreed close has an output too small to relay, at its deadline.
- Pinning and replacement cycling are met only by outbidding and by sending again with each block.
- A channel that is never funded is never pruned, so a stranger can make the cluster keep records.
- A counterparty may reuse our basepoints as its own. That puts its money under our keys, and is not refused.

## Not checked

- Nothing has run against Bitcoin Core. The copies of its source came with no version, and some are
  from forks, so none is known to be 31.
  An unknown reason counts as invalid, which raises an alarm and is tried again.
- Of Core's standardness rules, only the limits on size, witnesses and dust were read, and they match the simulated
  chain's. Its script flags were not, nor how the spender index behaves in a reorg, nor the spelling of the reasons
  that only the simulated chain gives, such as `tx-size` and `package-not-validated`. No claim acts on those.
- How long Core holds up `getblockchaininfo` while it connects a block is not known. Past 2 s, a replica reports
  that it is not watching the chain.
- The help for 31 was found only for `gettxspendingprevout`. In 32 `estimatesmartfee` by default returns the
  lower of two estimators, and the effect on bids is not known.
- LDK's own code was read only around its calls to the signer. The rest of its behaviour rests on the routing example.

## Core 32's estimates

A replica opens at most 12 connections, and Core 32 serves 16 by default, so raise its limit if replicas share a node. Core 32's `estimatesmartfee` gives the lower of what past
blocks and the mempool suggest, and a replica takes that. If it gives nothing, the replica asks again with `fee_rate_estimator` set to `block_policy`. The default is from
[Core 32's RPC help](https://bitcoincore.org/en/doc/32.0.0/rpc/util/estimatesmartfee/). That option's value and the limit of 16 have not been checked against Core's documents.
