# Beside a writer of 0.3.0, or before any writer has spoken, a hand-made request with the node's certificate can stop a sound cluster as BEHIND

- State: fixed
- Harm: stops
- Found by: a developer
- Test: `a_receipt_proves_nothing_of_another_channel_or_place_though_no_writer_has_spoken` in `crates/consensus/tests/protocol/false_proofs.rs`

**How it showed.** Only in a test, which names one channel's true receipt as update 1,000 of another. No release's writer sends that.

**Cause.** A receipt covers only the update's digest. It is all that a writer of 0.3.0 or earlier can show, so a replica believes the channel and `seq` beside it until [a later writer has said](receipt-proves-any-channel.md) that it shows better.

**Tried.** Ignoring it would let restored stores publish a revoked commitment beside a running node of 0.3.0, whose request looks the same. It can go once no such writer is supported.

**Fix.** A receipt now covers its birth, channel and `seq`, so none is bare. See [salvage](../salvage.md).
