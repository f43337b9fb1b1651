# The simulated chain

## How the counterparty gets into the next block

A cheater is assumed to know a miner, so its transactions must confirm whatever they pay. Two ways were
weighed, on paper only. A private queue beside the mempool is simpler to picture, but after a reorg the cheat
would go back to that queue, and the penalty that spends it would be dropped for a missing input, which no
real node does. Instead the transaction enters the mempool with a huge imaginary fee, as with Core's
`prioritisetransaction`. The ordinary rules then mine it first and refuse our replacements, and its children
get no free ride, with no special case in replacement or mining.

## Funding takes no block

A million funding transactions in blocks would have every replica download and scan them. `sim_fund` writes
outputs straight into the coin set. The price is that a replica finds such coins only by `scantxoutset`, so
the fee wallet is funded before replicas start; `sim_deposit` exists for later top-ups.

## Scripts are checked outside the lock

An outpoint always names the same output, so a script's verdict never depends on the chain's state. The server
reads the spent outputs, checks a whole batch on every core with no lock held, and keeps each verdict with its
transaction for when its turn comes. One run of `cargo bench -p quorumwatch-simchain`, with 8 threads on a
busy machine:

| | |
| --- | --- |
| fund 1,000,000 coins | 3 s |
| take 10,000 packages of four signatures, from five senders | 0.59 s |
| replace their children | 0.50 s |
| mine a full block; fetch it; reorg it | 39 ms; 51 ms; 77 ms |

## Checking against Core

The simulator shares the client's reply types, so the two would agree on any mistake. The client is therefore
also tested against replies written out in Core's layout.

No checkout of Core 31 was at hand. What was read: its release notes and mempool design document; the package
policy document and `submitpackage` source of earlier versions; the RPC help for `waitfornewblock` and
`scantxoutset`; and, from projects derived from Core, the cluster mempool's replacement and package checks,
the mapping of errors to codes, and `gettxspendingprevout`. The reply fields of the long-standing calls
(`getblockchaininfo`, `getblockheader`, `gettxout`, `getmempoolinfo`, `getmempoolentry`, `estimatesmartfee`) and
the standardness reasons were written from memory. The fields were later compared with the published RPC help
([conformance.md](conformance.md)).

The reading found one gap: Core refuses to burn value in an unspendable output, and the simulator did not.
Core's default cap of 10,000 sat/vB is judged for each transaction alone, so a 180 vB child paying 50 sat/vB
for a commitment with 966 HTLCs would be refused. The client turns the cap off.
