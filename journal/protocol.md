# The protocol: a Paxos instance for each channel, and a secret that needs a quorum

## Problem

Two things must never both happen: the secret for commitment n leaves the cluster, and commitment n is
signed. Each payment waits for the first several times at each hop, so the slowest 1% of updates and the
longest wait in a fault are what an operator feels.

## Why not Raft, or one log

Not built. These were the reasons, and `testing/compare` measures the nearest existing systems.

- **A leader is a stall.** When it pauses, nothing moves until the others time out and elect another. Shorter
  timeouts buy needless elections. With the writer as the proposer and no leader, any two replicas can vanish
  and the next update takes its usual round trip.
- **A leader is a hop.** Node to leader to followers and back is two round trips. Writer to replicas is one.
- **One log orders what needs no order.** Channels share nothing. In one log, a 966-HTLC update or a freeze
  stands in front of 39,999 other channels, and a replica that slept 30 s replays 90,000 entries. With a
  register for each channel it copies only the newest state of those that moved.
- **Raft assumes that disks are never put back.** A restored follower votes as if it had forgotten nothing.
  That had to be solved here in any case, with incarnation vectors and the witness.

The price is that there is no library to lean on, so the protocol needs its own model check and simulator.
It also needs one writer at a time, which a Lightning node is anyway.

What a log gives for free, batching, is kept: rounds are for one channel, but streams and flushes are shared.

## Why shares

The plain design has each replica answer "flushed", and then the writer asks any signer for the secret. That
is a second round trip, or else a secret sent on the strength of one replica's word. With a Shamir share in
each acceptance, the third answer *is* the secret: no bug in counting votes, in the writer or in a replica,
can release it early. Binding the shares to the stamp and the incarnation vector makes the arithmetic refuse
what the protocol refuses. [shares.md](shares.md) has the construction.

## Choices made while building it

- **Stamps, not bare epochs.** A tail is flushed before it is checked, so a writer whose update proves invalid
  must be able to send another for the same place. The first idea was for a replica to check both rivals when
  they meet. That puts up to 30 ms of signatures on the replica's one thread. Giving each proposal an attempt
  counter makes it ordinary Paxos: the higher stamp wins, and no check is needed to decide.
- **Checking on the way out.** An unchecked tail must not be shown. Parking the request until the tail is
  checked can starve on a busy channel, which has a new tail each time. The answer is built from a snapshot by
  a worker instead, which checks the tail in that snapshot.
- **The intent is not part of the frozen value.** A cooperative close that stalls must be able to become a
  forced one, and a chosen Paxos value can never change. Intents merge instead.
- **Two peers to follow, not four.** Anything saved is on three of the five, so a replica that lacks it finds
  it on any two of its peers. That halves the steady cost of looking for changes.
- **A ring of changes, not an index.** An ordered map from change number to channel costs a removal and an
  insertion for each change, and a rebuild at each start. A ring costs a push. A peer that falls off its end
  lists every channel once, which by then is about as cheap.
- **History by first appearance.** A row is written when an HTLC first appears in their commitment, with no
  end. A penalty walks back from the cheat's number until every output is matched. Nothing has to remember when
  each live HTLC began, and catching up is "the rows after mine".
