# `status` went on saying that three stores were lost after a real disk was back

- State: fixed
- Harm: minor
- Found by: a tester of the core
- Test: `three_stores_count_as_lost_just_while_they_are` in `crates/consensus/tests/protocol/returns.rs`

**How it showed.** One of three restored stores gave way to its real disk while another replica was down. `status` still named three lost stores, which the runbook takes for a lost cluster.

**Cause.** A rejoin judged what it lacked only from all four pages, and otherwise kept its last finding.

**Fix.** It judges whenever every live peer has answered, and three lost stores count even while another replica is down.

**Cost.** None.
