# A store without its witness stops copying from its peers for as long as it cannot rejoin

- State: fixed
- Harm: stops
- Found by: a third reading of [the side-by-side flush](../side-by-side.md#the-second-reading), before any release had it
- Test: `side_by_side::a_store_that_cannot_rejoin_without_its_witness_never_stops_copying_from_its_peers`

**How it showed.** In a test of the store, its lag became `Behind` and stayed so. A replica in that state fetches only what a request waits for. So three old stores that salvage beside two real disks would copy at most 96 MiB of what those hold, and the rest would be lost with the two.

**Cause.** An unwitnessed store made no checkpoint, so that its witness's copy of a frame could still be taken. But only a checkpoint ends a lag.

**Fix.** It reports no lag while it awaits that copy, and awaits it only until it has copied a whole interval from its peers. A store that lacked so much is no sound one that lost a frame.
