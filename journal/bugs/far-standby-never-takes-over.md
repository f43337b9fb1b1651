# A distant standby never took over from a node that was still busy

- State: fixed
- Harm: stops
- Found by: a tester of the core
- Test: `a_standby_takes_over_from_a_busy_writer_at_any_distance` in `crates/consensus/tests/protocol/returns.rs`

**How it showed.** At 300 ms of round trip, a standby was not the writer after 45 s, and the old node got 786 more secrets.

**Cause.** A writer took a rival for dead 100 to 200 ms after its promise, and outbid it. The rival's announcement needs a round trip.

**Fix.** The grace doubles each time that the same rival bids again, up to a call's 10 s.

**Cost.** A rival that dies after several bids stalls the writer for up to four of its round trips.
