# Transport

## The problem

Each update and each fact goes to five replicas and comes back from five, and an update has two more answers. At
30,000 updates a second that is about 700,000 messages a second through one writer. At 3,000 a second nothing
batches, and what counts is the number of threads that must wake between a request and its answer. A paused
replica must cost the others nothing.

## What was measured

The experiment is `experiments/transport` in commit 34bffe0. It ran on a 32-core machine with other work going on,
so single runs vary by about 20%. Each figure is the median of five alternating runs, with the range in brackets.

### Encoding

One update with two HTLCs, from the domain type to bytes and back (best of nine rounds):

| | bytes | encode | decode |
| --- | --- | --- | --- |
| borsh | 573 | 44 ns | 267 ns |
| protobuf (prost), with conversion | 540 | 514 ns | 860 ns |

Protobuf allocates for each hash and signature, and needs a second set of types. Borsh is also canonical, so the
same bytes serve for digests and the log. What we give up is adding a field without a new wire version, and clients
in other languages, which use the gateway.

### Transport and threads

700-byte requests over mutual TLS on loopback. A thread other than the server's I/O thread answers each, as the
flusher does in a replica. CPU time is for both ends.

| | one at a time: p50 | p99 | 512 in flight | CPU for each |
| --- | --- | --- | --- | --- |
| frames, the answering thread writes | 119 µs (100-149) | 205 µs | 1,060,000/s | 1.9 µs |
| the same, on a 4-thread runtime | 104 µs (100-129) | 231 µs | 1,170,000/s | 2.0 µs |
| frames, answers go through the I/O thread | 134 µs (132-147) | 257 µs | 1,020,000/s | 2.0 µs |
| gRPC stream (tonic), one thread | 147 µs (145-156) | 328 µs | 1,030,000/s | 2.2 µs |
| gRPC stream, 4 threads | 158 µs (154-174) | 291 µs | 820,000/s | 4.5 µs |
| gRPC, a call for each request | 183 µs (177-200) | 315 µs | 66,000/s | 32 µs |

We expected a gRPC stream to be several times slower. It is not: on one thread with large windows it matches the
frames in throughput, and loses 30 to 40 µs a round trip. A call for each request is out, at 32 µs of CPU.

## The choice

Frames over a raw TLS stream, written by whichever thread has the answer. The gain in speed is small, and these
decided it:

- An oversized or undecodable message ends a gRPC stream, with everything in flight on it. A frame fails alone.
- We need a queue bounded in bytes that drops, and small answers that overtake bulk ones. HTTP/2 pushes back instead.

One I/O thread is enough, since it moves a million requests a second. Four threads were no different beyond the
noise, and would only contend for the replica's lock.

## Details that came from thinking through faults

- **Redial.** After a blackhole, the kernel repeats a SYN only after 1 s. So a dialer starts a new attempt every
  15 ms and takes the first to finish. It does that for TCP alone: a paused replica's kernel still accepts, and 60
  handshakes a second from each peer would be waiting for it when it woke.
- **Silence** is counted in eight steps of 250 ms, and not against a deadline. A process that wakes from a pause
  would otherwise drop connections that have data waiting.
- **A greeting byte.** A TLS 1.3 client finishes its handshake before the server has looked at its certificate.
  Without the byte, a refused client looks connected for a moment, and redials at full speed.
- **Two connections between replicas.** Requests go on the one a replica dialled, and answers on the one it accepted.
  A restarted replica gets answers at once, without waiting for its peers to redial.
- **Certificates are read at each handshake**, so a rotation needs no restart. Open connections verify the peer's
  certificate again every 5 s, or a retired key would keep its connection for ever.

## Can one client thread carry the target?

To take the replicas' signature work out of the question, the client ran against five stand-ins that answer with real
shares and cached signatures, over real TLS. Each update had two HTLCs and was followed by a fact, with one checker and one
signer. The machine had a load average of about 70 on 32 cores, so the waits are noisy. The stand-ins were not kept.

| offered | updates done, each with its fact | p50 | the client's thread |
| --- | --- | --- | --- |
| 3,000/s | 3,000/s | 0.26 ms | 56% |
| 30,000/s (two runs) | 29,960/s and 29,840/s | 0.9 and 1.1 ms | 93% and 85% |
| 45,000/s | 44,800/s | 24 ms | 82% |
| 60,000/s | 49,850/s | 103 ms | 76% |

It can. The surprise was 56% at 3,000/s. Against real replicas at that rate, two thirds of the thread's time was in the
kernel: nothing batches, and an update with its fact costs ten writes. Facts have been batched since (fbd9e4d), and a busy client hands its writes to a second thread (218f859).

An overloaded run showed the machine's tick, which visits all that is pending, as the largest entry in the thread's
own code. The first remedy gave ticks at most a tenth of the thread's time (609cdd4). Since fbd9e4d the tick no longer
visits a whole backlog, so that limit was dropped.

## Back-pressure

Not reading from a socket is the usual way to push back, and is wrong here: pings and freezes share the stream, and a
replica that stops reading looks dead. So a replica always reads, and refuses. The first draft refused updates when its
workers were behind. That would have made it miss the update and then fetch the channel, which costs more than it saves.
Now it flushes the update and turns down only the signature job, which the writer gives to another replica. Updates
themselves are refused only when the disk is behind.
