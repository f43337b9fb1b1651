# On hosts with no cores to spare, a repair or a zone's loss or return makes updates wait for seconds

- State: seen
- Harm: stops
- Found by: a check of [unreleased work](../unreleased-work.md), which shares this code
- Test: none yet. It takes `traces/pool.scenario` at full size, on 32 idle cores

**How it showed.** With 15 hosts and a million channels, updates waited up to 5.4 s on one machine, and up to 19 s on separate ones at 30,000 a second. Nothing was lost.

**Cause.** With a zone down every update waits for the slowest host that is left. Loading, copying and looking up every funding take cores that the updates need.

**Tried.** Pauses between batches of copies [gained nothing that showed](../idle.md#pacing-a-return).

**Left to try.** Pace the loading of stores and the look-ups of fundings on a host that serving replicas share.
