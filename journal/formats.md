# Stored data against our own releases

## The problem

One derived borsh struct was the shape in memory, on the wire, on disk and under the hash. Reading the code showed two ways in which
an ordinary release would lose money, with every test green.

- A certificate covers the digest of a whole state. One new field in `ChannelState` would have voided every frozen channel.
- Replay ran each stored update through the rules again, and turned a failure into "no tail". A tighter rule would have dropped
  acknowledged updates on a replica that its witness then showed to be trusted. On three replicas that lets a freeze choose a revoked state.

A third came up while writing the test. A record that passed its checksum but could not be decoded counted as damage, so the store set itself aside and
rebuilt. A release with a decoding bug would have done that on all five.

## Options

These were weighed on paper. None was timed.

| option | for | against |
| --- | --- | --- |
| Protobuf or type-length-value everywhere | New fields need no thought | No canonical form, so digests would need a second encoding anyway. Every released digest must stay as it is |
| A version number in front of every record | Plain | Format 1 has none, so every reader needs two paths for all time, and digests cannot take one |
| **Fix today's bytes, and grow through values that its bytes leave unused** | Format 1 is a subset, so there is no migration to get wrong | Each extension has to find its byte |

`fixed_encoding!` lists the fields of each hashed or stored struct and destructures it whole, so a new field does not compile until
somebody decides its bytes. The trick of unused values was needed twice on the first day: `Meta` gained the birth, and `Channel` a count of HTLCs,
each behind the value 2 in what had been a bool.

Replay now uses `ChannelState::after`, which only places an update, and the rules are a layer above it. What cannot be replayed stops the start, and leaves the files alone.

## The wire

It breaks once, to version 3, because every message had to gain the birth and the sender's epoch. Keeping version 2 beside it would have
kept a way to talk to a replica with neither. From here on a release can add a kind of request, a field at the end of a message, a field of
the status, an event or a reason for a refusal, and its neighbours carry on. The status is JSON inside the frame: it is the message that changes most, and
the one whose speed matters least.

## Wrong guesses

- The witness carried the disk's format version. Raising that would have made every upgraded replica doubted, and an upgrade of all five a blackout. It has its own version now.
- Splitting the rules from the transition changed which of two faults in one update is named first. Two tests of refusals caught both attempts, and the order is as it was.

## The upgrade from 0.4.0, as its users would make it

The archived stores show that today's program can read them. They do not show that a node which was written to the old manual survives the changelog's steps. So two such nodes ran on real processes of 0.4.0,
were upgraded with claims pending, and got only the edits that the changelog names.

| node | pending at the stop | afterwards |
| --- | --- | --- |
| Python: 0.4.0's fault rig and client, with `own_fee_sat` and `limits` added | A confirmed close, a close and a penalty in the mempool, an HTLC whose preimage we hold, a step whose answer was lost, and one that never arrived | Ready in 1.1 s. Both steps were sent again, now with `own_fee_sat`, and saved. A channel whose peer pays 900,000 sat in fees went on. All 15 outputs of three cheats were taken in one block, and all 9 of three closes were swept |
| LDK with the cluster's store, killed | 10 forwards held by the payee, and a forced close of their onward channel | Started in about 1 s. All 10 were paid and no other channel closed. A new channel opened, 100 more payments arrived, and the peer's commitment from before the upgrade was punished. Closing the rest brought back all but about 15,000 sat of fees |
| LDK with a store of its own, stopped cleanly | The same | The same |
| LDK with two adopted channels to each peer, stopped cleanly | 10 held forwards, and a forced close of a guarded channel | The same |

Nothing failed. The changelog did not tell a node behind the gateway to call `name_peer`, so its static backup named no peer. Nor did it name `is_unordered` and `is_undecided`.

The first LDK runs seemed to punish a cheat, and had not. LDK forwards over any channel with the next peer, so the one that was picked had never moved, and its old commitment was still its newest. The later runs pay over each channel directly, and look for `revoked` in `channel list`.
