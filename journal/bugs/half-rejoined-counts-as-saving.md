# A replica whose rejoin had stalled counted as saving updates, so the node got no grace after that outage

- State: fixed
- Harm: stops
- Found by: a developer, following a lead from reading
- Test: `a_rejoin_that_has_stalled_after_its_first_page_counts_as_an_outage` in `crates/consensus/tests/protocol/rejoining.rs`

**How it showed.** Two replicas failed while a third had rejoined for only the first 8,192 channels. The others could save nothing, yet each watcher was told that updates were saved. An HTLC that fell due meanwhile would have closed its channel as soon as the rejoin went on.

**Cause.** A pong says *serving* once the replica is trusted for any channel.

**Fix.** A pong also says whether some channels are still doubted, and such a replica does not count.

**Cost.** One more byte in a pong. During such a stall, the channels that do have a majority wait too, until an HTLC's last call.
