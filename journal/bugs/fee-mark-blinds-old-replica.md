# A fee mark that is saved while a 0.2.0 replica is away stops that replica from catching up

- State: fixed
- Harm: stops
- Found by: an independent tester of suspected losses
- Test: `the_excess_that_an_old_store_has_marked_stays_the_peers` in `crates/consensus/tests/protocol/fee_limit.rs`

**How it showed.** Four replicas and the gateway were upgraded while the fifth was down, which is ahead of the changelog's order. A peer's fee over the limit was saved on one of 21 channels. The fifth returned on 0.2.0 and never caught up. When a zone was then lost, 15 channels got no update through. Cheats were still punished.

**Cause.** Release 0.2.0 cannot decode `Fact::Fee`, and so loses each fetched batch that has one. The writer knows of an old replica only from its answers since the writer started.

**Fix.** A replica leaves the mark out of the records that it sends to a peer of 0.2.0, which it tells by its pongs (`consensus/src/repair/source.rs`). Such a peer is never one of the three that save a mark, and copies it once upgraded.
Saving no mark until all five are known to read it would have refused a peer's fee rise whenever a writer started with a replica away.

**Since.** That mechanism has gone: the node [declares its part of the fee](../fee-share.md).
