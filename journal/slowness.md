# Slow is not down

## The problem

Fixed limits turned slowness into a stop, because each retry began the same work again and missed the same limit. With flushes of 1.6 s no channel froze, since a round expired at 3 s.
On lines of 100 Mbit/s, 54 of 250 channels with 483 HTLCs froze in 60 s and 3.5 GB. With a Bitcoin node at 1.2 s a call, no penalty went out. `status` said SERVING throughout.

## Rounds

| option | result |
| --- | --- |
| A longer limit | Not tried. It moves the point at which everything stops. |
| No limit: a round ends with its majority, without one, or after a pause of its own replica | Chosen. The limit existed only so that a sleeper would not act on old answers, and a gap between ticks shows that directly. |
| Name a large state by its digest | Chosen. With the first, the 250 channels froze in 1 s and 30 MB. The voter commits the same state and casts the same vote, so no safety rule changes. |

Replicas of 0.2.0 need whole states, so that path was measured by itself: 20 channels of 100 HTLCs, on simulated lines of 320 kbit/s, where 80 states are the most needed.

| step | seconds | states sent |
| --- | --- | --- |
| No limit, a window of 2 MiB, and resends that double | 112 | 438 |
| A state is resent only after 7 s | 93 | 238 |
| The same, with catching up kept off the line from here on | 82 | 258 |
| A rival waits before its look, and a running round counts towards its patience | 7 | 78 |

The wrong guess was that resends and catching up filled the line. The rivals did: each look that found a choice fetched the whole record, and no round had yet ended to show that the line was slow.

On slow disks the channels then froze, but the operator was never told. Each repeated order flushed the same seal again, and its answer missed the client's 10 s. A repeat of a frozen channel's seal now writes nothing.
Twenty closes are then confirmed in 11 s with flushes of 1.6 s, and in 15 s with 2.8 s. Past the 3 s at which a disk counts as hung, a minute froze all 20 at 4.5 s and 8 at 8 s, but most confirmations were late.

## The Bitcoin node

A slow request and a lost one look the same. A short limit never finishes the first, and a long one waits minutes for the second. A limit that doubles grows during an outage and then delays the recovery.
So the request stays open, and a copy goes out on a new connection. The fee market's calls keep a short limit, tied to the time for the tip, because a penalty can do without them.

An idle replica polls less often. Reading the market every 2 s failed six tests: first bids used the old rate, and warnings on the reserve came late. It is now read every 0.8 s, and a first bid waits for a fresh reading.
`waitfornewblock` would need fewer calls, but existing whitelists lack it.

A node over 24 blocks ahead used to be doubted until the others' tips were hours old. Heights are free to invent and work is not, so the replica now checks the headers from the others' tip.

## Clocks

Starting certificates in 1970 mends only a clock that is behind, and only for new certificates. Ignoring dates would let a stolen certificate live until the next rotation. So a member whose clock rejects its own
certificate judges its peers as of that certificate's issue. The price is that a cluster whose certificates have all lapsed goes on accepting them, which is better than leaving its funds unguarded.

## The node's view

The node could report its links in its pings. But each replica already knows whether the node's pings reach it, and a connection that is silent either way closes in 2 s. So `status` compares the replicas'
accounts, which needs no new message and works with a node of 0.2.0.
