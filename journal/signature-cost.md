# The cost of checking and signing

## Problem

Curve arithmetic is nearly all of an update's CPU time. With 2 HTLCs, hashing and applying an update takes
1 µs, while checking it and signing for it take about 500 µs together. Both run beside the flush, so the
slower of the two is also on the path that a payment waits for.

All figures are microseconds on one core of a 32-core Xeon that was busy with other builds (load 6 to 10).
Medians repeated within about 4% between runs, so smaller differences mean nothing. The command is
`cargo bench -p quorumwatch-channel -p quorumwatch-signer`.

## What the primitives cost

Best of 40 batches of 100 calls, from a throwaway program.

| binding of libsecp256k1 | secret × G | sign | verify | scalar × point |
| --- | --- | --- | --- | --- |
| `secp256k1` 0.29, as under `bitcoin` and LDK | 19.5 | 27.2 | 32.4 | 28.3 |
| 0.29 with `-march=x86-64-v3` | 21.4 | 28.2 | 33.6 | 29.7 |
| 0.29 with the x86-64 assembly | 19.4 | 26.8 | 32.6 | 26.9 |
| **0.31** | 16.6 | 23.8 | 31.3 | |
| 0.31 with the defines for the largest comb table | 16.0 | 23.6 | | |
| 0.33 | 39.7 | 49.5 | 30.5 | 26.7 |
| 0.33's C library, called through `unsafe` | 14.6 to 15.4 | 21.9 to 23.1 | | |

In 0.29, parsing a compressed point takes 4.5, and adding two points 2.7.

The guess that the newest binding would be the fastest was wrong. It blinds its context again after every
call on a secret, which is a second multiplication. Going round that takes `unsafe` and gains 1 or 2 µs a
call over 0.31. Compiler flags gain nothing. So work on secrets uses 0.31, blinded once when the context is
made, and the rest stays on the `bitcoin` crate's copy.

## Designs

One commitment, medians. LDK's route is given its basepoints already parsed, and does not grind for a low R.

| check, by HTLCs | 0 | 2 | 10 | 966 |
| --- | --- | --- | --- | --- |
| LDK's builders | 187 | 255 | 530 | 38,800 |
| our builder, public keys only, 0.29 | 157 | 277 | 544 | 34,400 |
| using our secrets, 0.29 (`1d84d54`) | 136 | 250 | 515 | 34,400 |
| **using our secrets, 0.31** (`774f06c`) | 124 | 224 | 487 | 33,600 |
| plus a table for public tweaks (`61d0e7c`) | 128 | 225 | 491 | 34,600 |
| the signatures alone | 34 | 96 | 342 | 32,100 |

| sign, by HTLCs | 0 | 2 | 10 | 966 |
| --- | --- | --- | --- | --- |
| LDK's builders | 181 | 243 | 488 | 33,800 |
| using our secrets, 0.29 | 112 | 219 | 455 | 28,900 |
| **using our secrets, 0.31** | 104 | 200 | 414 | 26,200 |
| plus the table | 93 | 177 | 391 | 26,300 |

What the chosen design does:

- It derives the two HTLC keys only when there are HTLCs.
- Where we know a point's secret, a multiple of that point is one multiplication of G, with nothing to
  parse. That covers our delayed key, our HTLC key and half of each revocation key.
- The scripts over basepoints are written from bytes, so those points are never parsed.
- It sorts outputs in n log n, where LDK's insertion sort is quadratic, and builds each HTLC script once.

A seeded test compares all three ways of building with LDK's bytes.

The second wrong guess was that using our secrets would halve the cost. A constant-time multiplication of G
costs more than half of a general one, so with 2 HTLCs the gain over LDK is 12% for a check and 18% for
signing. What really cuts the cluster's cost is that one replica checks and one signs, not all five.

## Rejected

- **A table for public tweaks.** `base + hash × G` holds no secret, so it can be a sum of 24 entries from a
  3 MiB table. A whole update went from 486 to 452, in a benchmark that keeps those entries in cache. The
  check, which is the slower half, hardly moved. Building the table takes 49,000 additions, about 130 ms by
  the figure above, at every start. Removed in `f73779e`.
- **The revocation key in one double multiplication.** Not built. The library offers that only in variable
  time, and one of the scalars would be a secret times a public hash.
- **Deriving the next keys ahead.** Built only later: see [curve-work.md](curve-work.md). The "signatures alone" row bounds it: the check would wait
  about 130 less, for the same CPU and a cache entry for each channel. Signing cannot do the same, because
  the counterparty's point comes with the update, so the slower half would only fall from 284 to about 200.
  It is the next thing to try where a flush takes less than 280.
- **Reusing sighash work.** Not built. With 966 HTLCs a signature costs 33 with its sighash, and 31 or 32
  without.

## Where it stands

| by HTLCs | 0 | 2 | 10 | 966 |
| --- | --- | --- | --- | --- |
| digest and `apply` | 0.7 | 1.0 | 2.3 | 46 |
| `check` and `lock_release` | 176 | 284 | 548 | 33,300 |
| `lock_signatures` | 106 | 202 | 416 | 25,700 |
| the test counterparty signs a step | 130 | 226 | 440 | 25,800 |

A commitment point takes 20, and checking a revocation 17. The second row includes one of each. At 30,000
updates a second with 2 HTLCs, checking and signing need about 15 cores across the cluster, and the test
counterparty about 7 unless it signs ahead of the clock.
