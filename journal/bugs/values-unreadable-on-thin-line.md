# On a line of 30 Mbit/s or less, a node could put values and never read them back

- State: fixed
- Harm: stops
- Found by: an independent tester of the core
- Test: `a_read_waits_for_values_that_take_seconds_to_arrive_and_asks_for_each_once` in `crates/consensus/tests/protocol/values.rs`

**How it showed.** With 10 MiB of values and five sound replicas, 12 of 12 reads at 20 Mbit/s ended as `NoMajority`. An LDK node with its store in the cluster begins with that read.

**Cause.** Five answers of 512 KiB shared the line, and the pongs waited behind them. The writer counted only whole answers as signs of life, and gave up after 500 ms.

**Fix.** Any bytes from a replica count, as they do between replicas. A read does not ask again while an answer is arriving.
