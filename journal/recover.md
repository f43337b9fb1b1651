# `recover` runs the claims engine alone

**The problem.** A lost cluster's money needs all that a live one does on chain: reading closes, pricing, bumping and reorgs. And whatever does it must be unable to publish an old commitment.

| option | result |
| --- | --- |
| A small sweeper of its own | Enough for balances. HTLCs and penalties would be written twice. |
| Five replicas in one process, on the stores that are left | They could freeze a channel among themselves, so safety would rest on a switch. |
| **One engine, whose looks are answered from the stores' records** | About 200 lines. A channel that only the backup has gets a state with no commitments. |

**No commitment.** Its signer derives another key for votes, so no certificate from any store verifies. Certificates are also taken out of the records, so no such claim is planned.

**Alone, the engine believes no height and raises no bid,** since both wait for a majority. A flag for each such rule would break with the next rule. So its own heartbeat is echoed back as that of two peers which cannot send.
The price is that one Bitcoin node is believed. The budgets bound what a claim can pay, but the fee wallet's withdrawal [had no bound](bugs/recover-burns-the-fee-wallet.md).

**Stores are read in place, with no frame added.** Opening one as a replica does would write to what may be the real disk, and a copy could take hundreds of gigabytes.

**The fee wallet** is the same for every birth of a seed. It stays while any replica that may serve again answers, or even only listens, since a bundle from an old backup may have a certificate that is refused.

## When it is finished

**Nothing is finished while a scan is wanted, or an unspent output could still become ours.** `recover`, the salvaging replicas and withdrawals each had their own count, and each missed something. The engine now works it out once, and a status carries the result.

| what | counts until |
| --- | --- |
| a claim, or a locked output of ours | it confirms, or is not worth its fee |
| a received HTLC on a close, with no preimage | it is spent or expires, and for 2,016 blocks at most |
| an HTLC on an open channel | 144 blocks after its expiry. A received one with no preimage and over 2,016 blocks to go does not count, since no node forwards it |
| an output that no record explains | never, since nothing could claim it. It is listed, and watched for preimages |

Keeping the recommended reserve, as `withdraw` does, was the other option. It would strand 25,000,000 sat behind one peer that never closes.

## Checks

With 1,000 channels and all five stores deleted, 250 peers closed before the start and 750 after. The command was killed once in the middle.
It swept 4,478,378,150 sat and paid 309,000 sat in fees, which together are the balances to the satoshi. `RECOVER_CHANNELS=1000` repeats that with `testing/faults/tests/test_recover.py`.

**What failed.** The first version warned of an unknown transaction at every honest close. And with a million channels whose fundings were all in no block, it had not reported after 400 s, against 49 s with funded ones.
The likely cause is that the engine walks its unfunded channels for each status. A cluster admits few of those, so this was left.
