# Forwards: decline our own HTLC, and save what the peer has signed

## Problem

Scripted peers showed two faults that mirror each other.

- The cluster signed forwards that it could not defend. Over 500 of 2,898 HTLCs were lost to a silent peer, because the fee wallet ran dry. And
  5,000,000 sat was paid onward from a channel that had closed 150 blocks before.
- It refused commitments that a peer had signed, which is a close. A payer closed a channel with 400 sat HTLCs that took the fee over its limit, or
  with HTLCs that reused a known preimage. Ten of ten channels closed as an outage ended, and a channel at its history limit could not be emptied.

## Who judges

[The first design](admission.md) had the replicas judge by terms that the writer sends, because the writer held no state.

| option | why not |
| --- | --- |
| More fields in the terms | A replica of 0.2.0 ignores them and stores what the others refuse, so *refused* would be false during an upgrade. |
| A new request for updates | Old replicas would take no updates, which costs the spare during an upgrade. |
| **The writer keeps each channel's newest commitments, and judges** | Chosen. A refusal sends nothing. Only the writer sees a flood as it happens. |

These were compared by argument. The terms stay for openings and for a cluster with an old replica.

## What a forward is

The first idea was any new offered HTLC. But a trace's HTLCs have no incoming side, and its wallet is sized for no HTLCs. By arithmetic, 1,000 full
channels at 2 sat/vB would then have stopped for good. An own payment also risks no incoming money. So a forward needs a received HTLC with its hash.

Asking the replicas that for each step would add a round to every update. The writer asks only when it would otherwise decline. For closed channels it
follows a list of their hashes, so the usual case needs no round either.

The replicas keep an index of received hashes under their lock. An index in the watcher would have been off the lock, but the watcher skips records,
so it can miss a preimage or a forward that lasts under 20 ms, and it cannot tell which of an HTLC and its preimage came first.

## The wallet

A forward is costed as two closes and one claim, with a margin of a half. Counting both of its HTLCs as claims, 966 HTLCs at 50 sat/vB would want
22,800,000 sat where their real need is 10,100,000. As built they want 16,800,000, which is 1.66 times. A peer's other HTLCs also make a close dearer, but
counting them would let it stop our forwards, and it can add them after the forward anyway.

The measure lags by up to a second, so the writer adds what it has admitted since. That can count a batch twice, so it only makes a forward wait.

Two mistakes were found by the simulator's payer, and by none of the scripted inputs:

| mistake | effect | found in |
| --- | --- | --- |
| A commitment that a fact had revoked still counted | Only 23 to 25 HTLCs were forwarded where 40 fit | 2 of the first 60 seeds |
| A new writer trusted a measure from before it took over | Restarts let five batches pass where three fit, and 23 HTLCs were lost | 2 of 3,000 seeds |

The sieges found a third: they forward 120 ms after a start, when no replica has a measure. A forward now waits through the first 4 s of that.

## The fee limit

A commitment does not say whose money its fee is. Taking the lesser of our balance's fall and the fee's rise fails, since a funder can lower its own part in
the commitment that adds our dust. So every fall that no new output explains counts, up to the fee.

The peer's dearest revoked commitment has to be remembered for good. A field in the state would differ between replicas that were upgraded at different
times, and 0.2.0 could not read any record. A fact that is saved before the step exists only on channels that 0.2.0 would have closed, and merges by maximum.

LDK cannot take back its own `update_fee`, so for it a refusal saves nothing. It may pay the highest rate for a bare commitment on a channel that it funds.

## Late HTLCs and outages

That an HTLC came after its preimage is kept in memory only. Storing "paid onward" instead would be a new kind of record, and losing it would lose
money. Losing "came late" costs at worst a close.

The grace begins again after an outage. Merely pausing it would not do, since an HTLC is watched from six blocks before it is due, and has served its time by then.

## The history limit

| limit | why not |
| --- | --- |
| A larger count | It only moves the week in which the busiest channels close, and lets one channel fill a small disk. |
| None while the disk is under some fill | A peer that fills it that far closes every old channel at once. |
| Only failed payments count | Commitments do not say which failed, and a peer can pay itself. |
| **A sixteenth of the free disk** | Chosen. At the peak rate the busiest channel meets it when the disk is 98% full. A peer needs about 48 channels to leave 5% free. |

[Rations](rations.md) have since taken that job, and the limit is the whole disk.
