# An alarm that begins again never reaches an open stream

- State: fixed
- Harm: minor
- Found by: an independent tester of the clients and gateway
- Test: `an_alarm_that_begins_again_is_told_again` in `crates/claims/tests/chain/streams.rs`

**How it showed.** The Bitcoin node failed three times. `status` showed each outage, and one long-lived stream carried only the first.

**Cause.** The writer dropped every event that equalled a recent one, to spare the node five copies. An alarm has no time or number.

**Fix.** Alarms are passed on as they come.

**Cost.** An alarm comes once for each replica that raises it, so up to five times.
