# A busy node in a restart loop stalls the other nodes

- State: seen
- Harm: stops
- Found by: a tester of load, on 0.7.0
- Test: none yet

**How it shows.** The five replicas share four cores. One node sends four updates with 8 HTLCs on each of 3,000 channels at once, and restarts every 300 ms for 15 s. A second node makes five small updates a second, and saved none for 16 to 20 s. Without the restarts it waited under 0.2 s. With 20 channels of 966 HTLCs and one restart a second, it waited 7 s. Once, three of its ten closes went unconfirmed for 7 s. It has not been played since 0.7.0, and no fix was aimed at it.

**Cause.** By reading: at each takeover, every replica queues a look at each unsettled tail, and nothing bounds or merges them (`crates/consensus/src/tails/late_tails.rs`). Each look checks the tail again. As a peer's job, it goes ahead of all nodes' work (`crates/replica/src/lanes.rs`), and a close's clearance queues behind it.

**Next.** Keep one look for each channel, check a tail once, and count the work against its node's turn.
