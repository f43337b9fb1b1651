# Past 20 channels, an alarm about a channel is neither logged nor sent

- State: fixed
- Harm: minor
- Found by: an independent tester of clients' records under load
- Test: `every_unfunded_channel_has_its_alarm_however_many_there_are` in `crates/claims/tests/chain/fundings.rs`

**How it showed.** 25 channels were used while their funding was in no block. Five had no event and no log line on any replica.

**Cause.** The list was cut to 20 to keep the status small, and events and the log were made from that list.

**Fix.** Every alarm is logged and sent. Only the status is cut, to 20 of each kind, and it counts the rest.
