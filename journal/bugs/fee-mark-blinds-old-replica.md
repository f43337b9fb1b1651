# A fee mark that is saved while a 0.2.0 replica is away stops that replica from catching up

- State: open
- Harm: stops
- Found by: an independent tester of suspected losses
- Test: `no_fee_mark_is_saved_while_a_replica_of_an_old_release_is_away` in `crates/quorum/tests/protocol/fee_limit.rs`

**How it showed.** Four replicas and the gateway were upgraded while the fifth was down, which is ahead of the changelog's order. A peer's fee over the limit was saved on one of 21 channels. The fifth returned on 0.2.0 and never caught up. When a zone was then lost, 15 channels got no update through. Cheats were still punished.

**Cause.** The writer knows of an old replica only from its answers since the writer started (`quorum/src/writer/outlooks.rs`). By reading, 0.2.0 cannot decode `Fact::Fee`, and so loses each fetched batch that has one.

**Tried.** Nothing yet. The replicas could store which release each peer last ran, and the writer save no mark until all five are known to read it.
