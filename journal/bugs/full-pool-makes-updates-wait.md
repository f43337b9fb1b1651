# On hosts that are nearly full, a repair or a zone's loss or return makes updates wait for seconds

- State: seen
- Harm: stops
- Found by: a developer, with `traces/pool.scenario` at full size and on separate machines
- Test: none in CI, since it needs 32 idle cores. `scripts/play-scenarios OUT pool` shows it

**How it showed.** With 15 hosts and a million channels on one machine, updates waited up to 5.4 s when a zone returned. On 15 separate hosts at 30,000 updates a second, they waited [up to 19 s](../../docs/pool.md#capacity) around a zone's loss. The aim is 250 ms. Nothing was lost.

**Cause.** The hosts have too few cores to spare. Nine of them could not quite carry that rate, and with a zone down every update waits for the slowest host that is left. Loading, copying and looking up every funding also take cores that the updates need. Stalls with no fault came from client machines that were starved of CPU and dropped packets.

**Tried.** A share of the cores for each replica halved the p99 in one run, and `host.workers` sets it. Eight other designs each saved about 5% of the CPU or less. Pacing a returning replica's work was not tried. [The journal](../pool-at-scale.md) has the runs.
