# Guards: push out the idle, and give each kind of caller its own share

## Problem

Every limit was one pool, first come first served, so whoever filled it locked out the rest. 140 `status --watch` took the 128
connections and kept a restarted node out. Half-open sockets held the 256 handshakes, and 100 of them the 32 places of `/healthz`.
Unread lists took the gateway past 6 GiB.

## Choices

- **Sockets with no certificate are pushed out, and nobody waits.** A larger pool or a shorter timeout only changes the size of the
  flood that is needed. The victim comes from the host with the most, and has not sent a whole first message if there is such a one.
  Until that message, a caller costs no file read.
- **A writer says so in the handshake.** Seats by certificate were the first plan, but `status --dir cluster/node` has the node's.
- **Observers are refused, and writers pushed out.** The newest writer is the one that matters. Pushing out observers would have them redial
  every 15 ms for ever, each time for a TLS handshake on the thread that serves updates.
- **Observers are read for a quarter of the time at most.** Refusing their requests costs nearly as much as serving the cheap ones, so the
  backlog stays in their own sockets.
- **The gateway counts bytes, from a call's first until its answer is read.** HTTP/2 keeps an answer after its handler has ended, so the
  charge rides on the bytes themselves. A cancelled call goes on in the writer, so it runs in a task of its own and stays charged.
- **Calls wait in the gateway by kind.** Refusing them would have broken nodes that read thousands of channels at once when they start.

## Found by reading each request

| request | what it could do |
| --- | --- |
| a burst of lists | hundreds of pages in one read, all under the replica's lock, and their jobs ahead of freezes |
| closes of made-up channels | 131,072 looks queued ahead of a penalty's, and then every real close refused |
| a cooperative close | keep a megabyte of script, eight times for each channel |
| any request, never read | 40 MiB of answers on each connection |
| updates of one channel | fill the writer's queue, so that it refused every other channel |
| subscribing and cancelling | leave a queue behind each time, and have all events sent again |

No number in a call, at any of seven extremes, caused a panic.

Counting bytes was not enough. Twelve connections of 500 kB requests, each with 250,000 empty HTLCs, took the gateway to 795 MiB: every one of
32 threads was decoding one, at many times its size. Large requests are now decoded two at a time, on at most 8 threads.

## Result

Fourteen floods on the gateway, for 6 to 15 s each, beside one channel's updates: five replicas with 50,000 channels on one shared 32-core
machine, in the dev profile. The machine was overloaded by other work. No honest update failed, the gateway's peak was 119 MiB, and the longest
update took 85 ms. With five floods from twelve connections each, on 500 channels, those were 241 MiB and 224 ms.

Beside 1,000 half-open sockets on each replica, a restarted node's longest wait was 68 ms. Beside 140 `status --watch` it was 396 ms.
