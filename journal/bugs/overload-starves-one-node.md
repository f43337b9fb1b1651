# With far too little CPU, one of many nodes can wait over a minute while the others are served

- State: fixed
- Harm: stops
- Found by: a check of [unreleased work](../unreleased-work.md), which shares this code
- Test: `a_surge_is_saved_with_few_repeats_few_pings_and_a_share_for_each_node` in `crates/consensus/tests/protocol/overload.rs`, and the scenes `overload` and `reconnect` of `testing/scale`

**How it showed.** One node saved nothing for 98 s, and another for 57 s. Nothing was lost. With 4.5 cores the longest gap was 4.6 s.

**Cause.** Tokio gives tasks that another thread has woken one turn in 31. Each connection is woken that way every 5 s, and so is each handshake. On a busy reading thread they wait past the 2 s after which the node hangs up.

Repeats, pings and windows were also limited only for each writer, so a thousand writers tripled the work.

**Fix.** The look at the certificate files has a task of its own, and writers go by the queue that each answer reports. See [the crowd's queue](../crowd-queue.md).
