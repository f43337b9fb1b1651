# Shares and locks

## Problem

The secret that revokes a commitment must not exist outside a signer until three replicas have flushed the
next state and one has checked it. A writer that counts acknowledgements can count wrongly. One that needs
three shares to compute the secret cannot.

Sharing the revocation secret itself is the simple way, but then a replica must check the update before it
gives a share, and all five pay about 280 µs for that before they answer.

## Design

The replicas share a key instead, and the answers are locked.

| value | made from | given by |
| --- | --- | --- |
| release key and its polynomial | keyed BLAKE3 of channel, update digest and context (stamp, incarnation vector) | nobody |
| share | the polynomial at the replica's number + 1 | each replica, after its flush |
| locked release | receipt, revocation secret and next point, under the release key | a replica that checked |
| receipt | keyed BLAKE3 of the update digest | found only inside a release |
| locked signatures | our signatures for their commitment, under the receipt | any replica, even before a check |

Shares without a check open nothing, since no release exists. A check without three shares opens nothing.
So checking, signing and flushing run side by side, and the answers may arrive in any order. Channel keys,
shares, receipts and freeze votes each have their own key derived from the seed, and every hashed input has
a fixed length.

`lock_release` takes the channel and the digest from the state that it reads the secret from, and only the
context from its caller. A caller that mixes up two updates gets a lock that its shares do not open.

## Keys and nonces

There is no safe counter for a nonce: five signers lock under the same key without talking, and disks may
be rolled back. A random nonce would make the simulator's runs differ. Neither is needed while each key
covers one message, and it does, since the digest fixes the state and ECDSA nonces are deterministic.

That argument fails the day two versions of the signer encode or sign differently during an upgrade. With
AES-GCM or ChaCha20-Poly1305 and a fixed nonce, two different messages under one key would leak their XOR
before any quorum existed. AES-256-GCM-SIV leaks only whether they are equal, so it is used, with a zero
nonce. Combining three shares and opening both locks takes 2.5 µs, so no other cipher was timed.

## Sharing library

`blahaj` shares over GF(256) and takes a caller's generator, so a ChaCha20 stream seeded from the keyed hash
makes it deterministic. A share takes 1.8 µs (median, busy machine), 9 µs an update over five replicas
against about 500 for signatures. Field arithmetic of our own could save little of that, and was not built.

Two costs come with it. Its coefficients depend on how `rand` samples a byte, so a dependency update could
make two versions' shares disagree and stop updates. A test pins the shares, along with the channel keys,
receipts and votes. And it multiplies by table look-up, which is not constant time. The key that it handles
is new for each attempt and unlocks only that attempt's answer.

## Votes

A freeze vote is a keyed BLAKE3 hash of the voter's number, the digest of the whole state, and the ballot's
context. Signatures would cost about 25 µs to make and 30 to check, and prove no more, because every signer
holds the whole seed. The vote covers the state itself, not the digest of its update, so a state with an old
commitment put under a new digest is refused.
