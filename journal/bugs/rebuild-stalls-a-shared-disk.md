# A rebuild writes without pauses, and holds up the other replicas on its disk

- State: fixed
- Harm: minor
- Found by: a developer, with the example `rebuild`
- Test: `a_taker_flushes_as_it_goes` in `crates/store/tests/store/shipping.rs`

**How it showed.** While one of five replicas on a disk took 6 GB of history, the updates' p99 rose from 6.5 to 877 ms.

**Cause.** Four movers each flushed 4 MiB at a time and never paused, as if the disk were the taker's alone. Nor did its values pause. The run was not profiled, and other programs used the disk too.

**Fix.** Each mover flushes once it has written 512 KiB. Shipments and values pause after each flush, even in a hurry. The test bounds the unflushed bytes, and [the journal](../shipping.md#pacing-on-a-shared-disk) has the timings.
