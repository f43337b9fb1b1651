# After a blackout, rejoins over thin lines asked for the same pages again and again

- State: fixed
- Harm: stops
- Found by: an independent tester of slow lines
- Test: `a_rejoin_asks_for_no_page_twice_while_another_is_on_its_way` in `crates/consensus/tests/protocol/rejoining.rs`

**How it showed.** With 40,000 channels and 10 Mbit/s, five rejoins had sent 366 MB after 60 s and not ended. With no limit they send about 100 MB.

**Cause.** A doubted peer's page was dropped and asked for again every 2 s at most, in case that peer had become trusted. So four pages were seldom in hand at once, and the repeats filled the lines.

**Fix.** While a live peer's page is still to come, another's is asked for again only once that peer serves.
