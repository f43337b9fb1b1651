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

## One wire version at a time

Releases 0.5.0 and 0.6.0 shared wire 4, so that one could roll to the other. That took seven trailing fields, a flag in each pong, answers that were rewritten for the asker's release,
and three rules that changed while a peer was old. Four bugs that publish a revoked state involved the mix, and one mend [could not work in it](bugs/rolling-upgrade-mends-no-value.md).
The additions that the wire allowed were never enough, because a safety rule is only as new as the oldest majority.

So any change to a message now raises the version, and an upgrade across it stops all five for the time of a restart. The tolerant encodings went with the mix, and a frame with bytes left over is malformed.

## Wrong guesses

- The witness carried the disk's format version. Raising that would have made every upgraded replica doubted, and an upgrade of all five a blackout. It has its own version now.
- Splitting the rules from the transition changed which of two faults in one update is named first. Two tests of refusals caught both attempts, and the order is as it was.
