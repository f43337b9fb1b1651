# A hint of the fee coins

## The problem

A replica found its coins only by `scantxoutset`. Bitcoin Core runs one at a time, for minutes. With 60 replicas on six nodes and three minutes each, the last would pay no fee for half an hour after a blackout. That figure is on paper.

## The options

| option | verdict |
| --- | --- |
| Keep the wallet in the store, with the block that it reflects | Not built. Each block would be a write, and a start would have to read every block since |
| A hint in place of the scan | No. A coin that came while all five were down would be missed for good, and so would the balances of lost channels, which the same scan finds |
| **A hint beside the scan** | Chosen |

A hint names only outputs. The script, value, height and maturity come from the replica's own node, and each coin then gets the look-up that a scanned one does.

A hinted wallet pays fees and admits forwards, since both err on the safe side if it is too small. Warnings of a short wallet, splits ahead of need and the end of a recovery wait for the scan. A hint of which no coin is left counts for nothing, or that replica would take its turns with no coins.

Peers are asked once a scan has run for 200 ms. One that is on a lower block does not answer, since its list could lack coins that the asker will never see made.

## Limits

A list has the largest 16,384 coins. Until its scan ends, a replica with an old or cut list admits fewer forwards and may bid with less headroom. Every start still costs its node one scan.

In the simulator a restarted replica has its last run's hint, and its scan takes 3 s longer. Of 1,500 seeds, 343 met that, and none failed.
