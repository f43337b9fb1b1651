# An absent or foreign peer fills the log

- State: fixed
- Harm: minor
- Found by: a review
- Test: `a_foreign_caller_cannot_fill_the_log` in `crates/server/tests/process.rs`

**How it showed.** About 20 lines a second, for as long as the peer stayed so.

**Cause.** The dialler logged whenever a failure's text changed, and two texts took turns. A refused caller was logged each time, with its port.

**Fix.** One layer under the programs' log gives each place in the code an allowance for each peer, and counts what it leaves out. Lines that name a channel pass, since a mass close has 10,000 of each kind.
The dialler also runs in nodes that have a log of their own, so it tells each kind of failure once in an outage.
