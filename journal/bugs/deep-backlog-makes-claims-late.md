# When outages follow each other on a cluster with no CPU to spare, penalties and closes can be many blocks late

- State: fixed
- Harm: late penalty
- Found by: a check of the promises on an unreleased build
- Test: `peers_and_operators_are_answered_while_the_writers_thread_stands_still` in `crates/wire/tests/links.rs`, and those in `crates/replica/src/right_of_way.rs`

**How it showed.** Five replicas and 100 nodes shared 11 busy cores, with blocks 4 s apart. Of 1,815 cheats, 49 were punished late, in up to 18 blocks, and 10,688 of 14,078 closes were late. Every cheat was punished in the end. Alone on 32 cores, the run passed.

**Cause.** One penalty [was older than three blocks at a start](start-misses-older-cheats.md). A surge of 1,000 nodes repeats the rest with no outage: every round trip between replicas waited for a turn of each node's socket.

**Fix.** [Peers have a thread of their own, and signatures give way to reading](../closes-before-updates.md). The first run, with its outages, has not been repeated.
