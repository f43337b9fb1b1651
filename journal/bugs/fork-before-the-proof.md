# Updates that restored stores saved before any proof let a revoked commitment be published once the newer stores were back

- State: fixed
- Harm: revoked state
- Found by: an independent tester of the core protocol, and one of the operator's tools
- Test: `a_channel_that_forked_with_no_proof_is_named_and_never_closed` in `crates/consensus/tests/protocol/forks.rs`

**How it showed.** The node restarted with the restored stores, and saved a step before any peer had proven the loss. After the newer stores had returned, `status` said SERVING with no alarm, and a close had a revoked commitment mined.

**Cause.** The channel had two histories, and each had released secrets. A merge kept the one with more updates. With equal counts no record was even copied.

**Fix.** On first hearing of a setback, a replica writes into every record how far it has come, tails included. No commitment below that is signed, whichever state a merge keeps. Such a record's summary covers its digest, so the two histories meet. A replica that sees two states of which neither can follow the other marks the channel as forked, for good, and keeps the peer's secrets of both. `status` and `channel show` name it.

Two states that are two or more updates apart, with the later ahead in every number, look like one history. The later one is kept unmarked. It is not revoked, but a penalty lacks the HTLCs that only the other history had.

**Cost.** Only its peer can close a forked channel, and if the peer's commitment is of the history that was not kept, its HTLCs are not claimed. A setback writes every record once.
