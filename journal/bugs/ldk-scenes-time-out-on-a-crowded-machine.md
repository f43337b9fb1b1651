# On a crowded machine, three LDK scenes now and then wait in vain

- State: seen
- Harm: stops
- Found by: the LDK scenes, at a load average of over 250
- Test: none yet. The scenes below pass in most runs

**How it showed.** The table counts the runs that timed out, with [the check of failed attempts](ldk-later-attempt-is-collected-unnamed.md) and without it.

| scene | waited for | with | without |
| --- | --- | --- | --- |
| `a_cooperative_close_that_waits_for_room_can_be_forced` | B's shutdown | 2 of 6 | 1 of 4 |
| `a_backup_does_not_fail_an_own_payment_that_a_pruned_channel_has_paid` | LDK to give the payment up | 2 of 6 | 0 of 4 |
| `a_backup_from_the_middle_of_a_forward_refunds_nothing` | B to settle with A | 1 of 6 | 0 of 4 |

At a load of about 90 each passed 8 of 8.

**Cause.** Not known. In the first two B receives no HTLC, so that check has nothing to act on.

**Left to try.** Repeat them under load with LDK's log on.
