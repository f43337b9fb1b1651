# Two reboots at the end of a drain stop the cluster until `replace`

- State: open
- Harm: stops
- Found by: a tester of pools
- Test: `two_machines_that_reboot_once_a_drains_successor_is_accepted_need_no_word` in `crates/consensus/tests/protocol/moves.rs`

**How it shows.** Drain a running replica, as a pool does by itself when it spreads. Pause the successor as soon as the incumbent has accepted it, and wait until all four peers show the new generation. Cut the power of two of them, start them again, and resume the successor. All five run, but updates and closes wait, and `status` asks for `replace`. Nothing is lost. Without the pause, the window is about half a second. After a repair the same reboots need no operator.

**Cause.** By reading: [the fix for repairs](zone-reboot-as-a-move-ends-needs-the-operator.md) vacates the old life only on the peer that accepts (`crates/consensus/src/membership/moves.rs`). In a drain the incumbent accepts. So no peer knows that its votes are void until the successor takes a life, and `needs_no_real_disk` fails.

**Next.** Vacate the old life on every acceptance, also one that is learnt from the roster. That changes a safety rule, so model it first.
